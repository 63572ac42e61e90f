# A modification time in 2050 is 136 years earlier in a template

**Found by:** A model that wrote none of the code, testing templates.

**Symptom:** A file of the root file system with a time after January 2038 had a time before 1970 in the guest.

**Cause:** `mke2fs -d` 1.47.0 stores the low 32 bits of a time, and not the inode's epoch bits.

**Fix:** The build sets the modification time of each such file with `debugfs`, and fails if it cannot.

**Cost:** One process for each such file.

**Test:** `modification_time_after_2038_is_kept`.
