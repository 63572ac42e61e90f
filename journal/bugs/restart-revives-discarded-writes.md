# Writes that a rollback had discarded came back

Found by a model that wrote none of the code, testing the fixes for lost logs.

**How it showed.** A cut-off host stored a background checkpoint and died, and a client accepted the rollback. The new VM exited
before its first save. After a restart of all replicas, or a restore, the next rollback started from that checkpoint.

**Cause.** Any manifest above the saved snapshot counted as later work of the session. The record did not show that a rollback had
given it up, and collection keeps it until the next save.

**Fix.** The record holds the snapshot and the VM of the latest rollback. No capture between the two is noted, searched or recorded,
and no earlier VM is adopted. For a backup that precedes the rollback, the replica that answers the resume writes the same to
`hints/records/SESSION`.

**Cost.** One GET and one PUT in a resume with `allow_rollback` of a session that has had a rollback. Such a session also allocates
its extension fields. The case in which that PUT never succeeds has its own fix
(`restore-revives-discarded-writes-without-hint.md`).

**Rejected.** Collecting the capture at the rollback: a delayed DELETE can remove what a later recovery has chosen
(`late-delete-removes-recovered-snapshot.md`).

**Tests.** `capture_that_a_rollback_has_discarded_never_returns`, also with the planted bug `r14_discarded_capture_returns`;
`vm_that_a_rollback_has_replaced_is_not_adopted`; the case `core/restart_revives_discarded_writes`.
