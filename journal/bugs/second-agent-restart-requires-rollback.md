# A second agent restart requires a rollback that loses nothing

**Found by** the model that fixed `late-exit-discards-stored-snapshot.md`. Another model then showed it on real processes.

**How it showed.** A final snapshot was stored, and the agent died before its report. The next agent adopted the VM, and died
with it before it had stored a capture. The session then had `rollback_required`, and had its last write after the rollback.

**Cause.** `adopt_stored_snapshot` takes an eviction's snapshot for final only if its incarnation is that of the assignment,
because attempts can repeat after a restore from a backup. The adoption changes the assignment's incarnation.

**Fix.** The VM's record of the snapshot names the incarnation of the assignment under which it was final. An agent that adopts the
frozen VM writes the record again under its own. A crash before that write still only costs the rollback.

**Tests.** `a_stored_final_snapshot_stays_final_across_agent_restarts_unless_its_vm_has_run`, and the case
`disk/second_agent_restart_requires_rollback`.
