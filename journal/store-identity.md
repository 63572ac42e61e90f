# Identifying the cluster's store

## Problem

Every guard asked only whether a marker exists, and every replica wrote one to its own store while the
state had no saved snapshot. `bugs/wrong-store-is-marked.md` has the results.

## Decisions

These options were compared by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Where the nonce is | In the marker's key. Two leaders that race write two objects, and the log picks one. | In its contents: a late PUT of the loser would replace the committed marker for good. |
| Who picks the store of a new cluster | A majority of the replicas. Each writes a claim to its own store and counts the claims there, so no replicated state is needed. | The first leader: one wrong setting would then bind the cluster to the wrong bucket a third of the time. |
| `--accept-empty-store` | Commits a new id | Writing the old marker again: if the old volume returned, both stores would be valid. |
| How hosts learn the id | From each heartbeat reply | At registration: a restart would then need the store, and a running host would not notice a new id. |
| Readiness of a replica without the marker | Unchanged; it logs the cause | Not ready: an unmounted volume would take all replicas out of service, although running VMs need no store. |
| A state or backup without an id | Adopt a store that has a marker and a sample of the recorded objects | The old marker alone, which the bug may have written. All recorded objects: a backup names deleted sessions, and 200,000 listings would delay every upload after an upgrade. |
