# After the upgrade, cell 1 accepts a former tenant's name that cell 2 refuses

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/refused_tenant_name_blocks_region`, showed it.

**Harm.** The create gets 503, and leaves the tenant in cell 1 only. `cell sync` exits with 1, and the build of an unrelated public template exits with 3 and does not reach cell 2.
By the code that lasts until the tenant is deleted, or cell 2 drops the session's record after 12 to 24 h.

**Promise.** converging cells; deploy.md: "409 `invalid_state` for a deleted tenant's name".

**Trigger.** No fault. Under the former release a tenant had a session only in cell 2, and both were deleted. After the rolling upgrade, cell 1 first, the name is created again.

**Runs.** 3 of 3 fail. `--control` (the session was in cell 1) passed, 1 of 1. **Former release:** not run alone; it lacks the check. The case belongs in `region/`, and needs `RELEASED_PROGRAM`.

**Cause.** `check_tenant_remains` (`crates/core/lifecycle/src/cluster/tenant/removals.rs`) sees one cell's records, and the router asks only cell 1 before it applies
(`crates/control/router/src/catalog.rs`, `set_tenant`). `addition.rs` then returns before it copies builds.

**Fix.** The router asks every cell whether a new name is free, so it creates no tenant while one is down.

**Test.** `tenant_that_only_a_later_cell_has_keeps_its_session_and_stops_no_tag`.
