# A restore repeated eviction numbers

Found by a model that wrote none of the code, testing restores on real processes.

**How it showed.** After a restore, a snapshot that a host had stored for an earlier eviction counted as the final
one of a later eviction with the same number. The session resumed without its later writes and without
`rollback_required`. A late duplicate of a resume also woke an evicted session.

**Cause.** The restore raised every counter but the session's eviction count.

**Fix.** The count jumps to the counter floor, also for a session that is created after the restore. A host trusts
a stored snapshot as final only from the incarnation that the assignment names, and incarnations never repeat.

**Cost.** `Sandplane-Eviction-Count` is about 1.8 × 10^15 in a restored cluster.

**Tests.** `restore_repeats_no_eviction_number`; the cases `recovery/restore_reuses_eviction_number` and
`recovery/restore_lowers_eviction_count`.
