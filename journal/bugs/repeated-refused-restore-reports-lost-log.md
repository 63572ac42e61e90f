# Two refused restores make the restore with the right bucket report a lost log

Found by the model that fixed `restores-into-two-buckets-repeat-counters.md`, looking for the same mistake. It predates that fix.

**How it showed.** After a move, a backup was restored twice with the former bucket, which the hosts refused. After a restore with
the right bucket, the rollback got 409, "the replicas have lost committed commands". Repeating that restore repaired it, with the saved write.

**Cause.** The second restore adds `COUNTER_GAP` to the floor of the first, and only the former bucket records that. The hosts' incarnations
then exceed the floor of the third, as they do after the loss of a log.

**Open.** Ignoring such incarnations was rejected: they are the evidence of a lost log, and of VMs with higher epochs. Untried: when a
host shows one during a recovery, store it as a floor and start the recovery again.

**Test.** The case `operator/repeated_refused_restore_reports_lost_log`, an expected failure.
