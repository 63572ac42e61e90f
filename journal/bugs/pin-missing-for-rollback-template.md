# A rollback trusted an unpinned copy of its template

- **Found by** a model that wrote none of the code, with `store/rollback_trusts_unpinned_template_copy`: the rollback destroyed the VM that held a damaged page, and both hosts became `drained`.
- **Cause:** the verification accepted any cached copy, and the monitor exempted every pack of a template.
- **Fix:** it pins each pack that it does not read from the store, and the monitor exempts only those. Hosts with `--read-back` now read the template for each rollback.
- **Tests:** `rollback_pins_the_template_pack_that_it_does_not_read`.
