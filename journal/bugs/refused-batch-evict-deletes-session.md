# A refused batch of evictions keeps no session

Found by a model that tested the core on real processes.

**How it showed.** An overloaded replica gave 429 for 20 s to a batch that evicted a session with `delete_on_timeout` and a timeout of 8 s. The session was deleted (R42). The same refusals on the single route kept it.

**Cause.** `add_authentication` in the coordinator's `api/scope.rs` takes the session of a failed request from its path, and a batch has its ids in its body. By the code, an item's own 429 or 503 is not recorded either.

**Fix.** `run_batch` records each item that gets `overloaded` or 503. After such a refusal of a whole batch of evictions, `record_refused_evictions` reads and parses its body, and records each id.
Postponing all expiry would need no parse, but would let one tenant keep the sessions of all others.

**Cost.** That refusal is no longer free, and waits up to 1 s for a slow body. A replica reads 256 such bodies at a time, which bounds their memory; a further one restarts no timeout.

**Test.** `refused_batch_of_evictions_keeps_its_sessions`, and the case `lifecycle/refused_batch_evict_deletes_session`.
