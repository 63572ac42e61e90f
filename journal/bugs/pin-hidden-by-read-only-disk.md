# An agent forgot the pins that it could not open

- **Found by** a model that wrote none of the code, with `migration/read_only_disk_hides_pins`: the host was `drained` without a scrub.
- **Cause:** the scan opened each file for writing, and took any error for an empty file, which it then removed.
- **Fix:** it only reads. A file or directory that it cannot read is retried, is neither written nor removed, and blocks `drained`. A failed sync no longer removes a file before its scrub either.
- **Tests:** `file_that_a_new_agent_cannot_read_counts_as_pinned`.
