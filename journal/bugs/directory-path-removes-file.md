# `files.remove("file/")` removes a regular file

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** A path that can only name a directory selected a regular file. Linux refuses it with `ENOTDIR`.

**Cause:** The agent normalizes a path by its components, which drops a final `/` or `/.`.

**Fix:** A removal, either path of a move, and an upload refuse such a path if it names an existing entry that is no directory.

**Test:** `path_of_a_directory_does_not_select_a_regular_file`.
