# Reads of lost pages block while the disk refuses writes (open)

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it shows.** Beyond the VM's memory size, such reads get no answer, and the host stays `healthy`.

**Cause, from reading.** Repaired pages that cannot be written stay in memory up to that size, and none is dropped.

**Not tried yet.** Drop the oldest one that is still clean.

**Test.** The case `disk/unwritable_lost_pages_block_reads`.
