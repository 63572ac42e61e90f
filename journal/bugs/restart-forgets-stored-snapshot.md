# An agent restart forgot the stored snapshot of a VM that had exited

Found by a model that wrote none of the code, reviewing the code.

**How it showed.** In the simulator: a final snapshot was stored, its report was lost, and the host lost
power. The session lost all writes since its previous save, although the store had them.

**Cause.** Only the agent's memory knew the snapshot.

**Fix.** The agent writes it beside the VM's files, in the background. The next agent reports it before
the exit, if the saved snapshot is still its parent (see `late-exit-discards-stored-snapshot.md`). The file
can be old, so it counts as the VM's last state only while the same eviction attempt is in progress.
Otherwise it is recorded as a checkpoint and the session
needs a rollback to it. Removing the file before the VM runs again would have needed a sync on the
path of every return, and an old disk would still bring it back.

**Cost.** One small file and one background sync for each upload.

**Tests.** `a_final_snapshot_that_was_stored_before_a_power_loss_is_recorded` and
`a_snapshot_of_a_cancelled_eviction_is_recorded_and_needs_a_rollback`. `swarm` reboots a host whose
reports are lost. It did not catch a variant that takes every such snapshot for final in 300 seeds; the
second test does.
