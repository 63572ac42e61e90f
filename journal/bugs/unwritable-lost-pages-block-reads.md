# Reads of lost pages block while the disk refuses writes

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** Beyond the VM's memory size, such reads get no answer, and the host stays `healthy`.

**Cause.** Repaired pages that cannot be written stay in memory up to that size, and none is dropped.

**Fix.** A request that waits for a lost page fails with 503 once the storage has refused three repairs. The agent frees cache space
between them. Dropping the oldest repaired page was rejected: a read that is larger than the limit would then never end, and the
dropped page may be the last intact copy.

**Remains.** A Linux guest's access still waits, because an I/O error would damage its file system.

**Tests.** `read_of_a_lost_page_fails_once_the_storage_has_refused_three_repairs`, and the case `disk/unwritable_lost_pages_block_reads`.
