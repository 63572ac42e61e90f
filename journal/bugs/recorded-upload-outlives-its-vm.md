# A VM was destroyed while its recorded upload still ran

Found by the simulator: `swarm` seed 3968, P2 `destroyed_during_upload`.

**How it showed.** A host stored a manifest, and was suspended before it had confirmed the upload. A rollback's search found that
manifest and recorded it. When the host woke, it destroyed the VM with the capture still open. No data was lost.

**Cause.** The machine forgot an upload as soon as an assignment showed its id as saved. It assumed that only its own report could
cause that, so that the upload had ended.

**Fix.** If the upload has not ended, the machine asks for `StopWork` before any other action. An upload that can still become final
continues as before, since it may hold the last state of a VM that has exited.

**Test.** `upload_that_is_recorded_while_it_runs_is_stopped_before_the_next_action`.
