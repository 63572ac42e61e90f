# A refused batch of evictions keeps no session

Open. Found by a model that tested the core on real processes.

**How it showed.** An overloaded replica gave 429 for 20 s to a batch that evicted a session with `delete_on_timeout` and a timeout of 8 s. The session was deleted (R42). The same refusals on the single route kept it.

**Cause.** `add_authentication` in the coordinator's `api/scope.rs` takes the session of a failed request from its path, and a batch has its ids in its body. By the code, an item's own 429 or 503 is not recorded either.

**Options.** None was built. `run_batch` could record each failed item. A batch that is refused as a whole is not parsed, so that the refusal stays cheap; the replica would have to parse it, or postpone all expiry.

**Test.** The case `lifecycle/refused_batch_evict_deletes_session`, an expected failure.
