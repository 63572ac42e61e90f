# Sandbox tokens, signed URLs and silent streams outlive their revoked key

**Found by:** A model that compared the documented caveats with the promises.

**Symptom:** After a revocation's 204, the key's E2B tokens still ran commands, its signed URLs read files, and its streams stayed open.

**Cause:** A token named only its sandbox, and the adapter served it with the gateway key. A host checked the key of a response only when the guest
sent something, and that of a request's body only until the response began.

**Fix:** A token ends with its key's hash, which its code covers. The adapter sends its requests on behalf of that key, so the coordinator checks both
keys, and the binding token names both. The host thereby ends the adapter's streams, also without a quorum. The adapter's cache has one binding for each key.
A URL does not show its key, so the adapter tries those in its cache, and then those of the tenant. A host now also ends silent responses and open request bodies.

A check in the adapter alone would cost a second read for each request, and a poll for each stream. The hash is in a header rather than the bearer token,
because a cell of 0cb8704b would refuse such a token. Tokens name keys only from rules version 6 on, since an adapter of 0cb8704b refuses those.

**Cost:** After a key's replacement, clients must call `connect`. A token has 128 characters for 64. A signed URL that misses the cache costs one more read, and a hash for each key.
Earlier tokens stay valid.

**Test:** `revocation_ends_the_tokens_and_signed_urls_of_its_key_and_no_other` and `binding_token_of_a_delegated_request_ends_with_either_key`. Only the case
`e2b/sandbox_token_outlives_revoked_key` has silent streams, and no test has an open request body.
