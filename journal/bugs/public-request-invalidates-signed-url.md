# A request to a public port invalidates a tenant's signed URL

**Found by:** A model that tested [the earlier fix](sandbox-token-outlives-revoked-key.md), which caused it.

**Symptom:** After a migration or a wake-up, one request to a public port or by another key gave 401 to a signed URL that names no sandbox.

**Cause:** For a tenant's sandbox, the adapter tried only the keys whose bindings it had cached, and a later epoch removed those.

**Fix:** The cache keeps each key's last binding. That alone misses a pause and a restart of the adapter, so the search for a signer also tries each
cached sandbox with all keys of its tenant.

**Cost:** [That search](invalid-signature-lists-all-sessions.md) needs one more read for each tenant in the cache. Without a quorum, a key that has
sent no request since the migration still waits: another key's binding would not end with its revocation.

**Test:** `revocation_ends_the_tokens_and_signed_urls_of_its_key_and_no_other`, and the case `e2b/public_request_invalidates_signed_url`.
