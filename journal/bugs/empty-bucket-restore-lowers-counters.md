# A restore into an empty bucket lowers the counters

Found by a model that wrote none of the code, testing the fix of `restores-into-two-buckets-repeat-counters.md`. It predates that fix.

**How it showed.** A backup was restored twice, the bucket was lost, and the backup was restored into an empty one with
`--accept-empty-store`. A session's epoch fell by 4.5 × 10^9, it was `dead` with `host_lost` although its VM had survived, and its rollback
got 409, "the replicas have lost committed commands". Repeating the restore repaired it, with the VM's write.

**Cause.** The second restore puts the floor ahead of the clock, and only the lost bucket records that. `reserve_counter_floor` then has
only the clock.

**Fix.** That of `repeated-refused-restore-reports-lost-log.md`: a host with a higher incarnation raises the floor. The case fails on 6bef542a, and passed three times on d8eb9020.

**Test.** The case `operator/empty_bucket_restore_lowers_counters`, and that fix's test.
