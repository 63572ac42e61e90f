# The router answers 201 for a key that its own request has revoked (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/added_key_is_revoked_by_its_copy`, is expected to fail. No fix was tried yet.

**Harm.** The operator gets 201, and the key gets 401 in every cell. Minor.

**Promise.** true replies; deploy.md: "409 `already_exists` for a revoked key".

**Trigger.** No fault. A key is added with `--cell 2`, convergence undoes that, and the same key is added through the router.

**Runs.** 3 of 3 fail. `--control` passed, 1 of 1. **Former release:** does not undo the first request, so the case does not apply (exit 2).

**Cause (read, not patched).** The copy finds the key revoked in cell 2, revokes it in cell 1 (`crates/control/router/src/replication.rs:118`), and succeeds. `finish_change` (`catalog.rs`) then returns cell 1's earlier 201.

**Fix.** After the copy of `Subject::AddedKey`, check that cell 1 still has the key, and otherwise fail.
