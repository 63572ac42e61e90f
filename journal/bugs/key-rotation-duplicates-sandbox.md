# After a rotation of the API key, a repeated create made a second sandbox

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** Two creates with one `idempotency_key` gave two sandboxes.

**Cause:** The id and the hash of the options were keyed with the API key.

**Fix:** They are keyed with the cluster's random id. A create first looks for the id of earlier releases, which it can
find only under the same API key. The cost is two reads for each create with a key.

**Test:** `idempotency_key_outlives_a_rotation_of_the_api_key` and the case `e2b/key_rotation_duplicates_sandbox`.

**Rejected:** An unkeyed hash, which makes the address of a sandbox with public ports guessable. A label, which takes a
scan of all sessions and lets two concurrent creates miss each other.
