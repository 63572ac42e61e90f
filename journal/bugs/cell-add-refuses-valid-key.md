# A new cell gives 401 to a valid key

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A key that was created while `cell add` copied templates got 401 for lists and creates.

**Cause:** The cell became a member before the second copy of the keys, and judged keys by what it had.

**Fix:** A cell gives 503 to every key until it has its region, and it gets that after the keys. The same rule keeps an imported cell from accepting keys that were revoked since its backup.

**Cost:** After an import, tenants cannot use that cell until `cell sync`.

**Test:** The case `region/cell_add_refuses_valid_key`. `import_of_either_cell_undoes_no_revocation_delete_or_quota`, with the planted bug `r41_imported_cell_accepts_keys`.
