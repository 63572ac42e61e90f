# A tenant's name that only a later cell has recorded as deleted blocks the region

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/tenant_change_in_one_cell_blocks_region`, showed it.

**Harm.** The cells never converge. The tenant exists in cell 1, and its keys get 401 in cell 2. `cell sync` exits with 1, and **`template build` of an unrelated public
template exits with 3 and does not reach cell 2** (404 there). By the code `cell add` fails too, and the only remedy is to delete the tenant with all its sessions (neither run).

**Promise.** converging cells; cells.md: "such changes with `--cell N` do not last"; the changelog says that convergence "undoes" them.

**Trigger.** No fault. Create a tenant with `--cell 2`, which convergence undoes by a recorded delete, and then create it through the router (503). Or, with `--delete`:
delete with `--cell 2` a tenant whose sessions are all in cell 1. `sync_of_imported_cells_deletes_tenant` reaches the same state without `--cell`.

**Runs.** Create: 4 of 4 fail (one more run missed its trigger, since the router did not know cell 2 yet; the case now waits). `--delete`: 3 of 3 fail. `--control`: 3 of 3 pass.

**Former release:** with `--delete`, `cell sync` and the build succeed, although the keys end up revoked. It does not undo the create, so that variant does not apply.

**Cause.** `crates/control/router/src/replication.rs` undoes a tenant with the ordinary delete, which records the name
(`crates/core/lifecycle/src/cluster/tenant/removals.rs`). Line 110 is then refused for ever. `addition.rs` returns at that error, before it copies any build.

**Fix.** A later cell withdraws what cell 1 lacks without a record, and refuses a direct delete. An open cell's refusal of a tenant stops no build or tag, and is only a warning for `template build`.

**Test.** `imports_late_reads_and_changes_in_one_cell_remove_nothing` and `tenant_that_only_a_later_cell_has_keeps_its_session_and_stops_no_tag`.
