# The router answers 201 for a key that its own request has revoked

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/added_key_is_revoked_by_its_copy`, showed it.

**Harm.** The operator gets 201, and the key gets 401 in every cell. Minor.

**Promise.** true replies; deploy.md: "409 `already_exists` for a revoked key".

**Trigger.** No fault. A key is added with `--cell 2`, convergence undoes that, and the same key is added through the router.

**Runs.** 3 of 3 fail. `--control` passed, 1 of 1. **Former release:** does not undo the first request, so the case does not apply (exit 2).

**Cause.** The copy finds the key revoked in cell 2, revokes it in cell 1 (`crates/control/router/src/replication.rs`), and succeeds. `finish_change` (`catalog.rs`) then returns cell 1's earlier 201.

**Fix.** The undone key is withdrawn, so it can be added again. If a later cell has really revoked it, the router checks cell 1 after the copy, and answers 409.

**Test.** `key_that_only_a_later_cell_has_revoked_is_refused` and `late_withdrawal_of_a_key_that_is_confirmed_meanwhile_is_void`.
