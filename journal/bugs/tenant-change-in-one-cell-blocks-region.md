# A tenant's name that only a later cell has recorded as deleted blocks the region (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/tenant_change_in_one_cell_blocks_region`, is expected to fail. No fix was tried yet.

**Harm.** The cells never converge. The tenant exists in cell 1, and its keys get 401 in cell 2. `cell sync` exits with 1, and **`template build` of an unrelated public
template exits with 3 and does not reach cell 2** (404 there). By the code `cell add` fails too, and the only remedy is to delete the tenant with all its sessions (neither run).

**Promise.** converging cells; cells.md: "such changes with `--cell N` do not last"; the changelog says that convergence "undoes" them.

**Trigger.** No fault. Create a tenant with `--cell 2`, which convergence undoes by a recorded delete, and then create it through the router (503). Or, with `--delete`:
delete with `--cell 2` a tenant whose sessions are all in cell 1. `sync_of_imported_cells_deletes_tenant` reaches the same state without `--cell`.

**Runs.** Create: 4 of 4 fail (one more run missed its trigger, since the router did not know cell 2 yet; the case now waits). `--delete`: 3 of 3 fail. `--control`: 3 of 3 pass.

**Former release:** with `--delete`, `cell sync` and the build succeed, although the keys end up revoked. It does not undo the create, so that variant does not apply.

**Cause (read, not patched).** `crates/control/router/src/replication.rs:93` undoes a tenant with the ordinary delete, which records the name
(`crates/core/lifecycle/src/cluster/tenant/removals.rs:113`). Line 110 is then refused for ever. `addition.rs:133` returns at that error, before it copies any build.

**Fix.** Only cell 1's decision may record a name: let a later cell refuse a direct create or delete, or remove without a record, and let cell 1's live tenant override a
record that cell 1 lacks. Do not let one tenant's refusal stop the copy of builds to an open cell.
