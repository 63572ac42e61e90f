# Requests that waited for the store excluded those that do not need it

- **Found by** a model that wrote none of the code, with `overload/stalled_store_blocks_session_reads` and `overload/waiting_creates_block_resumes`: in a store outage, reads, evictions and resumes got 429.
- **Cause:** lookups and most waits for the archive kept their class's permit, and a create waited for the archive in a resume's slot.
- **Fix:** `begin_store_wait` exchanges both for a slot of a separate limit. The waits call it themselves (the archive, tombstones, the log's comparison, a restore's checks), so a handler cannot forget it, and each commit takes the permit back first. A batch does the same once the archive lags by 1 s. A lower priority among the existing waiters was rejected: the limits would still be shared, and each handler would have had to name its session.
- **Tests:** `requests_that_wait_for_the_store_exclude_no_other_request`, with six kinds of request.
- **Cost:** beyond twice `--max-requests` such waits, a request gets 503 at once, also if it is committed. Cold resumes whose hosts wait for the store still count as restores.
