# After a move, a host saved sessions to the former bucket

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** All objects were copied to another bucket, and one host kept its former setting. Its evictions
ended, and the sessions died at their next resume.

**Cause.** The copy included the marker, so both buckets passed for the cluster's.

**Fix.** The state records the address at which a majority of the replicas find the marker. When a majority share
another address and find it there too, they commit a new store id, whose marker only that store has. Until a
replica with a changed address has made this check, its heartbeat replies carry no id.

**Cost.** A change of the endpoint's spelling also replaces the id, which hosts learn with their next heartbeat.
Returning to the former bucket needs the new marker. Replicas that all spelled the endpoint differently detected no
move, until `move-guards-have-gaps.md`.

**Rejected.** A new id at every start of a replica needs no address, but interrupts uploads and health checks in
each rolling restart.

**Tests.** `host_with_the_former_bucket_ends_no_eviction_after_a_move`, also with its planted bug; the case
`operator/copied_bucket_stays_writable`.

**The first fix was incomplete.** A host that kept running could store a snapshot in the former bucket after the copy,
and report it after the move. Each batch of reports now names the latest marker that its host has found, and a replica
drops the snapshots of an earlier one (`snapshot_that_a_running_host_stored_after_the_copy_is_not_recorded`,
`operator/running_host_saves_to_former_bucket --evict`).
