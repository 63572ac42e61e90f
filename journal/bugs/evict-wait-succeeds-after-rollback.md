# `evict --wait` exited with 0 for writes that were lost

- **Found by** a model that wrote none of the code, following a lead from reading the client.
- **Symptom.** The host crashed during the upload. Between two polls another client rolled the session back and evicted
  it, and the command saw a clean `idle`.
- **Cause.** The command checked only the final state. The Rust client's documentation gave the same rule.
- **Fix.** The command also compares `rollback_count` with its value at the evicted epoch, as the E2B adapter does.
- **Cost.** `evict --epoch` also reads the session first.
- **Tests.** `eviction_that_a_rollback_overtook_is_not_saved`, and the case `clients/evict_wait_succeeds_after_rollback`.
