# A revocation is confirmed by the wrong cluster

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** Cell 2's replicas restarted empty, and formed a new cluster. `revoke-key` succeeded, and the key worked after cell 2's recovery.

**Cause:** Only forwarded requests named their cluster. The client that copies did not.

**Fix:** `Client::with_member` sends the header, for routers and for `cell add` and `cell sync`.

**Test:** The case `region/revocation_is_copied_to_empty_cluster`.
