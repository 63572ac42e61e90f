# A restore reverted an idle timeout that no snapshot held

Found by the model that wrote the fix in `restore-reverts-idle-timeout.md`. Another model showed it on real processes.

**How it showed.** A timeout that was set on an idle session after the backup had its earlier value after the restore.

**Cause.** Until the next capture, only the log held it.

**Fix.** The replica that commits an update writes it to `hints/records/SESSION` before it answers, and the recovery applies a hint
that is later than the backup and the manifest. The reset after a failed create now raises the version, so that the failed
create's hint is void.

**What stays.** After 1 s the replica answers anyway, and retries in the background. The update is reverted only if that replica
stops before the store returns, and a restore follows before the next capture. A 503 instead would make every E2B `create`
and `set_timeout` fail in a store outage. With the archived log that is a limit, which `idle_timeout_in_the_tail_reverts_and_no_data_is_lost` asserts.

**Attempt to close it.** A restore reads the backup, the store and the hosts. Here the backup precedes the update, the store has
accepted no PUT since, and an idle session has no host. Its inputs are the same with and without the update, so no restore can
keep it, and only withholding the answer remains. That was built: the case's update got 503 after 1 s. It was removed, because it
refuses every update in every store outage, which `restore_keeps_an_idle_timeout_that_no_snapshot_has` requires to succeed. The
reverted timeout needs the loss of all three replicas during such an outage, and loses no session data.

**Cost.** One GET and one PUT in each update, or 1 s during an outage.

**Tests.** `restore_keeps_an_idle_timeout_that_no_snapshot_has`, and the case `recovery/restore_reverts_uncaptured_idle_timeout`.
