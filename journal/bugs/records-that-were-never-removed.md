# Three kinds of record were never removed

Found by a model that wrote none of the code, testing the core.

**How it showed.** A record stayed for good if its create had failed, if every replica restarted more often than
`--deleted-retention`, or if the host of its last VM never returned.

**Cause.** The retention was a timer in each process, and only deleted sessions without a retired VM counted.

**Fix.** `ScheduleRemovals` replicates the [time](clock-step-removes-deleted-record.md) at which a record became removable. Failed creates count, and
need no tombstone, because new sessions start above every removed epoch. A VM on a host whose leases are all lost
does not keep the record. That host's incarnation is fenced, since it may not have received the retirement; its
successor reports the VM, and the tombstone destroys it.

**Cost.** One command a minute while records become removable. An agent that returns from `lost` after such a
removal exits once. After the removal of a failed create, every create looks for a tombstone, as it does after that
of a deleted session.

**Tests.** `record_is_removed_although_the_replicas_keep_restarting`,
`record_of_a_failed_create_is_removed_and_frees_its_id` and
`host_that_missed_a_removal_destroys_the_vm_when_it_returns`; the cases `core/restarts_keep_deleted_records`,
`core/failed_create_keeps_record` and `core/lost_host_keeps_deleted_record`.

**A regression of this fix.** The placeholder for a reported VM started above the removed epochs only if it had a
tombstone. A returning VM of a removed failed create then raised an epoch alarm, and a new create repeated its epochs.
Every placeholder now starts above them (`vm_of_a_removed_failed_create_raises_no_alarm_and_its_epoch_is_not_reissued`,
`core/removed_failed_create_raises_alarm`, `core/removed_failed_create_alarms_live_session`).
