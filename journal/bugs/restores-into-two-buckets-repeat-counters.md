# Restores into the former and the right bucket choose the same counters

Found by a model that wrote none of the code, testing the fix of `retried-binding-drops-acceptance.md`. It predates that fix.

**How it showed.** A backup was restored, and the bucket was moved. The hosts refused a second restore, which had the former
bucket. A third, with the right bucket, ended and gave a host the incarnation that the second had given it. The rollback then got
409, "the replicas have lost committed commands". A new backup and a fourth restore repaired that, with the saved write.

**Cause.** `choose_counter_floor` takes the higher of the wall time in microseconds and the store's floor plus `COUNTER_GAP`, which
is 71.6 minutes. The second term wins for that long after a restore, and a copy of the bucket has the same floor. The hosts' log
positions from the second restore then seem to belong to the log of the third.

**Fix.** A floor that is ahead of the wall time gets a further term, of at most 2^28, that rises by one each millisecond. The later of
two restores with the same stored floor, or with the same backup of a restored cluster, thus chooses the higher floor.
Only the proposer's choice changes, so logs replay as before.

**Rejected.** Adding the whole time since the stored floor was written: every restore would put the floor another 71.6 minutes ahead of
the clock for good, and a restore into an empty bucket, which has only the clock, would lower the counters.

**Cost.** The floor is ahead of the clock for 76 minutes after a restore, in place of 72. The order of restores into different
buckets still rests on the replicas' wall clocks, and [the recovery is repeated if the former bucket has the higher floor](repeated-refused-restore-reports-lost-log.md).

**Tests.** `later_restore_with_the_same_stored_floor_chooses_a_higher_floor`; the case `operator/restores_into_two_buckets_repeat_counters`.
