# A rollback's host verified the snapshot in a copy of the bucket

Found by `swarm` (seed 1122 at 7180a155, `rollback_to_damaged_snapshot`). No release has the host's verification.

**How it showed.** A host restarted with the endpoint of a copy, and packs of the cluster's bucket were damaged afterwards. A rollback
was placed on that host. It read the whole snapshot from the intact copy and reported `Restored`, which retired the VM that held
the only other intact pages.

**Cause.** The verification gave `Restored` a second meaning: "the store has this snapshot intact". Only `SnapshotStored` had to come
from a host whose store is proved to be the cluster's.

**Fix.** A replica also drops `Restored` from an unproved host, unless its state shows that VM as starting without a verification. The host
repeats the report, and a missed challenge makes it `store_unreachable`.

| Rejected | Reason |
|---|---|
| Drop every `Restored` of such a host | An ordinary resume gives up nothing, and its reads are checked against the recorded digest. It would wait for a challenge, and so for the store. |
| Drop only what the replica knows as a rollback | A replica can lag behind the host's assignments |
| Place no rollback on an unproved host | The proof is not replicated state, and a host is challenged only once it reports |

**Cost.** None for a host with a replica's address. Any other host's first such report to a replica is repeated after 1 s.

**Tests.** `rollback_keeps_the_vm_if_its_host_verifies_an_intact_copy_of_the_bucket`, and the planted bug `r22_rollback_is_verified_in_copy`.
