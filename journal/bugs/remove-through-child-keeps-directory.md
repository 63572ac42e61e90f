# Removing a directory through its own child kept the directory

**Found by:** A model that wrote none of the code, testing [the refusal of a trailing `..`](remove-of-parent-path-keeps-directory.md).

**Symptom:** `remove("a/b/../../a")` emptied `a`, kept it, and succeeded.

**Cause:** Once `b` was gone, the path named nothing, which counts as removed.

**Fix:** The agent resolves the parent directory first. A symbolic link as the last component is still not followed.

**Test:** `removal_through_a_child_removes_the_directory` and the case `e2b/remove_through_parent_keeps_directory`.
