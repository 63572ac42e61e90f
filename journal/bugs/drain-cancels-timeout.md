# A drain kept a `delete_on_timeout` session for good (fixed)

A model that wrote none of the code found it with `store/drain_cancels_delete_on_timeout`. The sandbox was still `idle` 60 s after its timeout.

**Cause.** Only a host counted the timeout, and an evicted session has none.

**Fix.** A leader counts the whole timeout from the eviction. The remainder would need the host's idle time, which is no evidence after a restart.

**Cost.** A pause of such an idle sandbox now needs an evict call, which the E2B adapter sends.

**Test.** `eviction_with_another_cause_starts_the_whole_timeout_again`, and `session_not_expired` in `swarm`.
