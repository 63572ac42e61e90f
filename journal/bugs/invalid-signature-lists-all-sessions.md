# An invalid signature lists all sessions

**Open.** The expected failure is `e2b/invalid_signature_lists_all_sessions`.

**Found by:** A model that compared the documented caveats with the promises.

**Symptom:** Anyone who reaches the adapter can make it list the default tenant's sessions, and read the keys of each tenant in its cache, one search at a time. With 64 waiting, a valid URL
that needs the search gets 429. No answer is wrong.

**Cause:** With `E2B_SANDBOX_URL`, the SDKs' signed URLs name no sandbox. The signature is a hash of the path and the token, so no index can find
the signer, and a wrong one is known only once each sandbox was tried with each key of the tenant.

**Options,** of which none was built: searching only the adapter's cache would break the URLs of paused sandboxes, and those at a second adapter.
One listing for all waiting requests would reduce the coordinators' load, but not the hashing.
A new adapter cannot tell a wrong signature from that of a paused sandbox without all ids, so only a listing in the background would pass the case,
and that loads the coordinators all the time.
