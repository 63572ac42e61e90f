# Moving a directory onto a file reported a missing file

**Found by:** A model that wrote none of the code, testing the E2B adapter and guest ports.

**Symptom:** `files.rename` raised `FileNotFoundException`, although both paths existed. So did `files.remove("file/x")`, although the removal of a missing entry succeeds.

**Cause:** The agent maps `ENOTDIR` to `not_found`. That is right for a lookup, but `rename` also returns it for a destination of the wrong type.

**Fix:** That error of `rename` gives `invalid_argument`, and a removal takes that error of its lookup for a missing entry.

**Test:** `move_of_a_directory_onto_a_file_is_an_invalid_argument`, `removal_below_a_file_succeeds_like_that_of_any_missing_entry`, and the case
`e2b/rename_onto_file_reports_not_found`.
