# Memory pages counted against free disk space

A model that wrote none of the code found it on real processes.

**Symptom.** A session with a disk of 16 MiB and 256 MiB of written memory could neither migrate nor resume on hosts with 200 MiB free.

**Cause.** The restore compared all of the session's pages with the free space, although memory is a memfd.

**Fix.** It counts only disk pages.

**Tests.** `migration/memory_pages_count_as_disk_space`.
