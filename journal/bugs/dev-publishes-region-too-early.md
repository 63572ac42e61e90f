# `dev --cells` wrote `cluster.json` too early

- **Found by** a model that wrote none of the code, with `region/dev_publishes_region_too_early`: cell 2's sessions did not exist for a caller that had waited for the file.
- **Cause:** the first cell wrote it before the others and the router started.
- **Fix:** with several cells, only the start of the router writes it.
- **Tests:** the script.
