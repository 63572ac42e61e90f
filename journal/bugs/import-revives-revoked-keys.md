# An import revives revoked keys, and reverts a region's tags

**Found by:** A model that compared the documented caveats with the promises.

**Symptom:** Outside a region, each key that was revoked after the backup worked again. In one, the tags of all cells returned to those of cell 1's backup.

**Cause:** Only the log recorded a revocation, and `cell sync` recovered no tags.

**Fix:** A revocation or a delete of a tenant writes an object before its 204, which an import lists. That costs a check of the store and one PUT. `cell sync` gives cell 1 the builds and tags of each open cell.

**Test:** `import_of_a_single_cluster_revives_no_key_or_tenant` and `imports_late_reads_and_changes_in_one_cell_remove_nothing`.
