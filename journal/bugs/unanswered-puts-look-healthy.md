# A store that answers no PUT looked healthy

**Found by** the model that fixed `stalled-store-raises-no-alert.md`. Another model then showed it on real processes.

**How it showed.** With a PUT latency of 600 s, a session was `evicting` for 65 s. Its host was `healthy`, `fleet status` exited
with 0, and the dashboard did not mention the store.

**Cause.** A host was `store_unreachable` only if it could not read the cluster marker, and `write_denied` only after a denial. Only
the alert `SandplaneStoreErrors` read the age of an open PUT.

**Fix.** A host is also `store_unreachable` while a PUT has made no progress for 55 s and none has succeeded in that time.
The first fix used the age of the PUT, and so reported a slow link as a fault.

**Tests.** `store_that_answers_no_read_or_no_write_shows_in_the_metrics`, and the cases `operator/unanswered_puts_look_healthy`
and `operator/slow_uploads_report_store_fault`.
