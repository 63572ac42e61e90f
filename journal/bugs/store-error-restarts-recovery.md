# One failed GET restarted a restore's whole search

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** With 640 new sessions and 3% errors the search restarted 28 times and sent 12,060 GETs.

**Cause.** Each session without a record needed two lookups without retries.

**Fix.** The search lists the tombstones, with retries. The same case now needs 670 GETs and no restart.

**What failed.** The first fix still read the marker without retries, and one run of the case restarted once.

**Tests.** `failed_store_requests_restart_no_step_of_the_recovery`; the case `recovery/store_error_restarts_recovery`.
