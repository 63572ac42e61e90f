# A briefly full disk deadlocks a lazy VM's supervisor

**Found by:** A model that wrote none of the code, testing QEMU guests.

**Symptom:** After the host's disk had been full for 25 s, a guest with direct reads never answered again, and its
eviction never ended.

**Cause:** The supervisor read QEMU's page tables from `/proc` on its only runtime thread. That read waits for QEMU's
`mmap_lock`, whose holder waited for a writeback of guest memory, which only the runtime thread retries.

**Fix:** The page tables are read on a blocking thread. The boundary between the reads of the first answer and later
ones now falls slightly after that answer.

**Test:** `lazy_guest_answers_while_its_page_tables_cannot_be_read` and the case `qemu/full_disk_deadlocks_supervisor`.
