# A failed page fault was not retried while the guest raised others

Found by a model that wrote none of the code, testing the data path.

**How it showed.** After a store outage of 40 s, 295 later reads succeeded, and the oldest returned only when they stopped.

**Cause.** The retry timer started only when no fault was in progress.

**Fix.** It starts at the first failure. Retries join the same queue as new faults, so neither starves.

**Tests.** `failed_fault_is_retried_while_the_guest_raises_others`, and the case `data/failed_fault_starves_after_outage`.
