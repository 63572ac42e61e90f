# One node saved to a copy of the bucket

Found by a model that wrote none of the code, testing moves between buckets. The other variants were found during the fix.

**How it showed.** One host had the endpoint of a copy, and the replicas that of the original. Its eviction ended, and the
session died with `snapshot_corrupt` at its next resume. One replica with a copy acknowledged a delete whose tombstone
was only there, and a restore brought the session back. `template build` with a copy registered a name whose objects the
cluster's store lacked.

**Cause.** The id is replaced only when a majority of the replicas move, so the copy kept the current marker.

**Fix.** Each batch of reports names its host's store address. If no binding has recorded that address, a bound replica
writes a challenge, and the snapshots are dropped until the host has found it. The host repeats them. Each replica keeps the
result for the host's incarnation and the store id. A host that misses the challenge reports `store_unreachable`.
A replica whose own address is not recorded writes or looks up a tombstone only after a majority have found its challenge.
The registration of a new template looks up its manifest.

**Cost.** None for nodes that share an address. For any other host: a PUT, a GET and a delete by each replica, for each
incarnation and each replica that it reports to. A snapshot in its first report to a replica is recorded when it is
repeated, and not while no replica can write to the store. Reports are longer by the address.

**Not covered.** One address that leads to the original on a replica and to a copy on a host.

**Tests.** `host_with_a_copy_that_no_replica_uses_ends_no_eviction`, also with its planted bug,
`host_whose_address_no_replica_has_recorded_saves_after_a_challenge`, `replica_with_a_copy_writes_no_tombstone`,
`template_that_only_a_copy_has_is_not_registered`; the cases `operator/template_build_uses_copied_bucket`,
`operator/host_saves_to_copied_bucket` and `operator/replica_deletes_in_copied_bucket`.
