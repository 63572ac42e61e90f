# Scattered lost pages were repaired one at each retry of an upload

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** A disk lost 1,000 separate saved pages. The eviction repaired one every 0.6 s, and after 12 s the session
required a rollback for 7 unsaved bytes.

**Cause.** Compaction reads clean pages, and a read of a capture stopped at its first lost run. Each failure reported one run,
and eight failures ended the upload.

**Fix.** A read goes through all of its pages before it fails, so one retry for each batch is enough. A compaction whose
pages stay unreadable is skipped, since every changed page is stored by then. The eviction now takes 0.1 s.

**Tests.** `one_read_of_a_capture_reports_all_of_its_lost_pages`, `vm_that_exits_at_a_clean_page_is_saved_without_compaction`,
and the cases `disk/scattered_lost_pages_delay_eviction` and `qemu/lost_saved_pages_delay_linux_guest`.
