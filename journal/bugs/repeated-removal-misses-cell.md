# The repeat of a revocation or a delete does not reach the cell that missed it

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** After cell 2's return, `tenant revoke-key` found no such key, `template delete` no such template, and a tag request got 409. Cell 2 kept the key and the tags.

**Cause:** The commands looked in cell 1 first, which had the change, and the router copied only after a 2xx.

**Fix:** `revoke-key` also finds revoked hashes. The deletes of a template and of a tenant send their request anyway, and the router copies tags after a conflict too.
Each cell also [catches up by itself](../region-catalog.md).

**Test:** The cases `region/repeated_revocation_leaves_key_valid` and `region/repeated_template_delete_misses_cell`, and the planted bug `r41_cell_never_catches_up`.
