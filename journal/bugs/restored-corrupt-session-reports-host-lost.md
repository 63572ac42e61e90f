# After a restore, a session with a damaged snapshot reports `host_lost`

Found by a model that wrote none of the code, testing the fixes for restores.

**How it shows.** `dead_reason` is `host_lost` although no host is away. `integrity` is `corrupt`, the 410 names the object, and
the session revives when that is put back.

**Cause.** After a restore, a session without a VM may still have one on a host that has not reported, and `dead_reason` puts that
before the damage. The record does not say whether every host has reported.

**Fix.** The API derives the reason from the hosts too. It is `snapshot_corrupt` once no VM of the session is awaited, and each
host has registered since the restore and has reported. A host that was draining in the backup counts only if it was the session's
last, because hosts are never removed. Both reasons can revive, and no transition changes. The first version also changed the answer for a
recovery that a released log holds, which the replay tests showed.

**Tests.** `damaged_snapshot_is_the_dead_reason_once_no_host_can_have_a_vm`, and the case
`recovery/restored_corrupt_session_reports_host_lost`.
