# Removing a path that ends in `..` kept the directory

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** `remove("a/b/..")` emptied `a`, kept it, and succeeded.

**Cause:** Once `b` was gone, the path named nothing, which counts as removed.

**Fix:** Such a path is refused, as `rm` does.

**Test:** `removal_of_a_path_that_ends_in_a_parent_is_refused` and the case `e2b/remove_of_parent_path_keeps_directory`.
