# The local store confirmed a repeated DELETE before it was durable

Found by a model that wrote none of the code, testing disk faults.

**How it showed.** The retry got 204 while the first request's sync was stalled, and the object was back after a
power loss.

**Cause.** A key that the index lacked needed no sync.

**Fix.** Every DELETE syncs its directory, also for a missing key.

**Tests.** `repeated_delete_succeeds_only_after_a_sync`, and the case `disk/repeated_delete_is_not_durable`.
