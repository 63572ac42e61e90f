# Restores repeated or lowered counters

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** Two restores of a restored cluster's backup issued the same epochs, and an older backup
lowered them, so an older VM replaced saved data. `idle_timeout_generation` fell, and `reboot_count` fell or
counted twice.

**Cause.** The floor was the maximum of the wall clock and the backup's counters plus 2^32. After one
restore the second term won for 72 minutes. Two counters were not raised at all.

**Fix.** Each restore writes its floor to the store before it commits it, and starts 2^32 above the highest
stored one. Both other counters jump to the floor.

**Cost.** The wait for the old leases begins only once the store answers. `reboot_count` no longer counts
reboots after a restore; it only rises with them.

**Tests.** `counter_floor_exceeds_every_stored_one_whatever_the_backup_and_the_clock`,
`counters_exceed_the_backup_and_an_earlier_restore_of_it`; the planted bug `r1_restore_repeats_counters`;
the cases `recovery/repeated_restore_reissues_counters`, `recovery/older_backup_lowers_counters`,
`recovery/restore_reuses_idle_timeout_generation` and `recovery/restore_miscounts_reboots`.
