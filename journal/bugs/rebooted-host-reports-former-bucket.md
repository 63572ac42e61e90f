# A rebooted host replaced a good snapshot with one in the former bucket

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** A host that was overlooked in a move stored a checkpoint in the former bucket. It was rebooted with the
right endpoint, the checkpoint was recorded, and the session died at its next resume on another host.

**Cause.** The new agent reported the snapshot that its predecessor had kept, under its own store id.

**Fix.** An agent reports a predecessor's snapshot only after it has found the manifest in a store with the current marker.
If that store lacks it, the agent reports the exit alone, and the session needs a rollback.

**Cost.** The exit of a VM with such an unrecorded snapshot waits until its host reaches the store. A delete or the end of
the host's lease also ends the wait.

**Tests.** `kept_snapshot_that_only_the_former_bucket_has_is_not_recorded`, also with its planted bug; the case
`operator/rebooted_host_reports_snapshot_of_former_bucket`.
