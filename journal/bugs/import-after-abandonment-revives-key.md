# An import revives a key after a running cluster has abandoned a bucket

**Found by:** A model that wrote a case for a [gap](../gaps-without-tests.md).

**Symptom:** A key was revoked after a bucket move, and the cluster returned to the former bucket. The import of an earlier backup then accepted the key.

**Cause:** The revocation's only record was in the abandoned bucket.

**Fix:** Before a running cluster opens the next timeline, it writes the records of its revoked keys and deleted tenants that the bucket lacks.
The first attempt used the ordinary write, which waits for the current marker, and so blocked the abandonment.

**Cost:** One listing, and one PUT for each missing record.

**Test:** `import_keeps_a_revocation_from_a_bucket_that_the_running_cluster_has_abandoned`, and the case `operations/import_after_abandonment_revives_key`.
