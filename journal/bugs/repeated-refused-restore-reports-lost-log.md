# Two refused restores make the restore with the right bucket report a lost log

Found by the model that fixed `restores-into-two-buckets-repeat-counters.md`, looking for the same mistake. It predates that fix.

**How it showed.** After a move, a backup was restored twice with the former bucket, which the hosts refused. After a restore with
the right bucket, the rollback got 409, "the replicas have lost committed commands". Repeating that restore repaired it, with the saved write.

**Cause.** The second restore adds `COUNTER_GAP` to the floor of the first, and only the former bucket records that. The hosts' incarnations
then exceed the floor of the third, as they do after the loss of a log.

**Fix.** During a recovery, the registration of a host with such an incarnation stores a floor above it, and is refused, so the host keeps
the evidence. A recovery whose log is marked as lost, and whose store has a higher floor, starts again with a new store id. It uses
existing commands, so logs replay as before.

**Rejected.** Ignoring such incarnations: they are the evidence of a lost log, and of VMs with higher epochs. Storing the incarnation itself
as a floor: another host's uploads would then seem to follow a restore, which voids their sessions' tombstones.

**Cost.** Such a recovery takes another lease duration. A host that first registers after the recovery, or whose incarnation leads by more
than 2^40, still raises the alarm, and the operator must restore again.

**Tests.** `restore_with_the_new_bucket_exceeds_the_counters_of_repeated_refused_restores`; the case `operator/repeated_refused_restore_reports_lost_log`.
