# A wrong or empty store became the cluster's

**Found by** a model that wrote none of the code, reviewing the design and then testing real processes.

**How it showed.** A replica that had a wrong endpoint before the first save marked that bucket. As the leader
it declared intact sessions dead and let deleted ids be created again, and a host with the same setting
"saved" sessions there. A store that was empty for 10 s was marked too if the cluster had only tombstones.
`dev` accepted any external bucket.

**Cause.** Nothing recorded that a marker had been written. Each replica wrote one whenever the state had no
template and no saved snapshot, and `dev` always set `--accept-empty-store`.

**Fix.** The cluster commits a store id, which is part of the marker's key; `../store-identity.md` has the
options. `dev` accepts an empty store only if its directory has never used an external one, and otherwise
refuses to start on a store without the marker. The same mistake was
in two more places: a tombstone was written without a marker check, and an upload read the marker beside its
listing, so that after a retry the two could come from different volumes. The marker now precedes the listing.

**Cost.** Heartbeat replies and `GET /v1/cluster` carry the id. The first upload of a new or upgraded cluster
needs two replicas that reach the store. A tombstone takes two more GETs.

**Tests.** `sim/tests/orderings/wrong_store.rs`, the `WrongStore` fault of `swarm` with the planted bug
`r15_replica_marks_its_store`, and the upgrade tests for the adoption of a released store.
