# MinIO hid the hint about an id that ends in `__XLDIR__`

Found by a model that wrote none of the code, testing restores on MinIO.

**How it showed.** A restore reverted the idle timeout of a session of release 9804ebf with such an id.

**Cause.** The id ended the hint's key, and a restore finds those keys by listing them (`session-id-hidden-from-listings.md`). The
start hint of a host with such an id had the same form.

**Fix.** The key of every hint encloses such a name in `@`, as the session's directory does. No release has written hints, so no key moves.

**Tests.** `key_of_a_hint_has_no_suffix_that_a_store_omits_from_listings`, and the case `clients/record_hint_hidden_from_minio_recovery`.
