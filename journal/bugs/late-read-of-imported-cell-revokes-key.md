# Convergence revokes a valid key, or deletes a tenant, during `cell sync`

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/late_read_of_imported_cell_revokes_key`, showed it.

**Harm.** A key that nobody revoked is revoked for good in both cells, and `cell sync` exits with 0. With `--tenant`, cell 2 deletes the whole tenant and records its name;
it stays 404 there, and the next `cell sync` fails (see `tenant_change_in_one_cell_blocks_region`).

**Promise.** converging cells; cells.md, Limits: `cell sync` "gives cell 1 the tenants, quotas, keys ... of the others".

**Trigger.** Cell 1 is imported from a backup that lacks the key. One reply of cell 1 to cell 2's leader is late by the duration of `cell sync`: 0.1 to 0.2 s here.

**Runs.** Key: 3 of 3 fail. `--tenant`: 3 of 3 fail. `--control` passed for each, 1 of 1. **Former release:** not run; it has no convergence.

**Cause.** `crates/control/router/src/replication.rs` calls `check_source_is_open` only after the source's values were read. Values from the
unsynchronized cell 1 pass a check that follows the sync. The revocation then spreads to cell 1 (line 118). Line 290 has the same order for tags.

**Fix.** A copy writes only what it has read between two checks that show cell 1 open at one counter floor. Each change costs one more pass of reads.

**Test.** `imports_late_reads_and_changes_in_one_cell_remove_nothing`, which finds the planted bug `r41_copy_trusts_outdated_read`.
