# A batch of deletes outlasted its timeout

- **Found by** a model that wrote none of the code, with `store/batch_delete_exceeds_timeout`: 23 s with a timeout of 15 s, and an unknown outcome for a missing id.
- **Cause:** any ended item renewed the deadline, which did not bound a request. A hedge made the outcome of every item unknown.
- **Fix:** only creates and items that got `overloaded` renew it, and it cancels a repeat. The first request is not cut short, since 1,000 deletes can take longer. After a refused item the call waits up to 10 s for its hedge, and each item has its own outcome.
- **Tests:** the script.
