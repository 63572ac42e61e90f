# A replay of cell 1 with `--abandon-timeline` undoes confirmed changes in the healthy cell 2

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/replay_with_gap_reverts_other_cells`, showed it.

**Harm.** In cell 2, which lost nothing, a lowered quota returns from 1 to 100, two valid keys get 401, and a later tenant is deleted. A deleted tenant returns in cell 1,
and `cell sync` exits with 1, because cell 2 refuses that name.

**Promise.** R41 and 2.2; recovery.md: the flag gives up "what only that bucket has". Cell 2 had all of these changes.

**Trigger.** Cell 1 has moved to a new bucket. That bucket and cell 1's replicas are lost, and it recovers from the former bucket with `--abandon-timeline`.

**Runs.** 3 of 3 fail. `--control` (the changes precede the move) passed, 1 of 1. **Former release:** fails too, 1 of 1, but its `cell sync` succeeds.

**Cause.** Only the import calls `require_region_confirmation` (`crates/core/lifecycle/src/cluster/recovery/mod.rs`). A replay with `has_gap`
(`recovery/replay.rs`) resets the sessions' policies, but leaves the cell open. So convergence trusts it, it accepts keys, and `cell sync` skips `recover_tenants` (`crates/control/router/src/addition.rs`).

**Fix.** From rules version 6 on, a replay with a gap leaves the cell awaiting `cell sync`, as an import does. Its API keys get 503 until then.

**Test.** `cell_whose_archive_has_a_gap_awaits_its_region`.
