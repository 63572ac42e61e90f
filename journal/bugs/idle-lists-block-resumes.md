# Lists of idle sessions stall a replica's API

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** With 150,000 deleted records, 1,000 lists delayed a resume by 15 to 32 s.

**Cause:** Each list decoded every record before its page, on the threads that serve all clients.

**Fix:** It skips them by their first byte, and one scan at a time runs on a compute thread. Such lists wait for each other.

**Test:** The case `overload/idle_lists_block_resumes`, and `list_of_idle_sessions_decodes_no_other_record`.
