# `files.remove` of a path that ends in `..` reports success and leaves the directory

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent. **Open.**

**Symptom:** `files.remove("r/a/b/..")` empties `r/a`, leaves it, and raises nothing.

**Cause, by reading:** `remove_dir_all` removes `b` with the other entries. The path then no longer resolves, and `remove_entry` takes
a missing path for success.

**Possible fix, not tried:** Refuse a last component of `.` or `..`, as `rm` does.

**Test:** The case `e2b/remove_of_parent_path_keeps_directory`.
