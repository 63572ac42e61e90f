# Restores into the former and the right bucket choose the same counters

Found by a model that wrote none of the code, testing the fix of `retried-binding-drops-acceptance.md`. It predates that fix.

**How it showed.** A backup was restored, and the bucket was moved. The hosts refused a second restore, which had the former
bucket. A third, with the right bucket, ended and gave a host the incarnation that the second had given it. The rollback then got
409, "the replicas have lost committed commands". A new backup and a fourth restore repaired that, with the saved write.

**Cause.** `choose_counter_floor` takes the higher of the wall time in microseconds and the store's floor plus `COUNTER_GAP`, which
is 71.6 minutes. The second term wins for that long after a restore, and a copy of the bucket has the same floor. The hosts' log
positions from the second restore then seem to belong to the log of the third.

**Open.** Untried: add the time since the stored floor was written to that term, so that a later restore chooses a higher floor.

**Test.** The case `operator/restores_into_two_buckets_repeat_counters`.
