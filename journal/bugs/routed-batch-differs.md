# A routed batch differed from single requests

- **Found by** a model that wrote none of the code, with `region/routed_batch_differs_from_single_requests`: 404 for another cell's snapshot, and one item's 400 for its cell's valid items.
- **Cause:** the router parsed only the ids, and had the snapshot check only on the single route.
- **Fix:** it validates the batch with the types of the coordinator, and both routes share `check_snapshot_cell`.
- **Tests:** the script.
