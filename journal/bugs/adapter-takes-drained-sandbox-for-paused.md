# The adapter took a drained sandbox for a paused one

Found by a model that tested the clients. The model that fixed it found the kill during a pause.

**How it showed.** After a drain, `connect(timeout=3)` shortened a `kill` sandbox's timeout of an hour, which then deleted it. `set_timeout(0)` answered 204 and killed nothing. It did kill a sandbox whose confirmed pause was still being saved.

**Cause.** Both calls took `idle` for paused and `evicting` for running.

**Fix.** They follow the session's `is_timeout_running`. A `set_timeout(0)` that does not kill is a `pause`, so it succeeds only once the sandbox is saved.

**Tests.** `drained_sandbox_with_an_expiry_counts_as_running_until_a_pause`; the cases `e2b/connect_after_drain_shortens_timeout` and `e2b/zero_timeout_misjudges_sandbox`.
