# After two imports, `cell sync` deletes a later tenant for good in cell 2

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `region/sync_of_imported_cells_deletes_tenant`, showed it.

**Harm.** The documented recovery blocks the region. `cell sync` exits with 0, and deletes the tenant that cell 2's backup has. The documented next step, creating that tenant,
gets 503; its new key gets 401 in cell 2; and the build of an unrelated public template exits with 3. The tenant has a saved session in cell 1, so it cannot be deleted without a loss.

**Promise.** converging cells; recovery.md: "create the later tenants, which get their sessions back. In a region, first run `cell sync`"; cells.md: "a backup of any age".

**Trigger.** Both cells are imported (they share the bucket whose archive is lost), and a tenant was created between cell 1's backup and cell 2's.

**Runs.** 4 of 4 fail. `--control` passed, 1 of 1. **Former release:** passes, 1 of 1, so this is a regression.

**Cause.** `recover_tenants` (`crates/control/router/src/replication.rs`, `if !is_other_open`) takes no tenants from an imported cell. `copy_tenant` then deletes the tenant in
cell 2 (line 93), which records its name. The rest is `tenant_change_in_one_cell_blocks_region`.

**Fix.** Cell 1 takes the tenants and keys that it lacks from an imported cell too, unless a cell or the bucket records their removal. [What it still lacks is withdrawn](../region-catalog.md#what-cell-1-lacks), without a record.

**Test.** `imports_late_reads_and_changes_in_one_cell_remove_nothing`.
