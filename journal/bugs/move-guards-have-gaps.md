# A move kept the store id, and one replica could undo a move

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** Replicas that each had their own address for the store moved to a shared one. The id stayed, a host saved
to the former bucket, and the session died. Separately, one replica with the former endpoint and `--accept-empty-store`
bound the cluster to the former bucket.

**Cause.** Only an address that most replicas shared was recorded, so the first one counted as no move. And the claims of
the cluster's first start stayed in the bucket, where they still counted as a majority.

**Fix.** The state records an address for each replica, and a majority is proved by a new challenge each time. See
`../store-identity.md`.

**Cost.** A change of one replica's endpoint replaces the id, which hosts learn with their next heartbeat.

**Tests.** `one_replica_cannot_bind_the_former_bucket_again`, `move_replaces_the_id_although_each_replica_has_its_own_address`;
the cases `operator/first_shared_endpoint_keeps_former_bucket` and `operator/one_replica_binds_former_bucket`. The simulator's
monitor took every object outside a session for needed, and now allows the delete of a challenge.
