# The retry of a rollback avoids a healthy host that has recovered

Found by a model that wrote none of the code, testing the [preference for healthy hosts](rollback-retry-prefers-unhealthy-host.md).

**Symptom.** A rollback got 503 while the only healthy host had corrupt reads. Its retry, 5 s after the end of that fault, ran on a
`write_denied` host. The session accepted a write, and stayed `evicting`. On a `disk_full` host instead, a read had no answer in 20 s.
c97bc77b also chooses the `write_denied` host, and bfd9cb08 the healthy one.

**Cause.** The unhealthy host completed the first request's restore, so it is the `rollback_retry_host`, which preceded the healthy hosts
in `failed_hosts`. Neither field expires. A completed restore does not show that a host can save the session or install its pages.

**Fix.** The retry first tries up to three listed hosts that are healthy or `restore_failed`, and then the unhealthy `rollback_retry_host`.
Their damaged reads request no verification (`is_retrying_failed_host`), so the same request still succeeds if their fault lasts, as in
`data/rollback_moves_back_to_faulty_host`. These hosts did not read the snapshot at all in such a retry before. A damaged read by an
unlisted host, a named one or the retry host makes the snapshot suspect as ever.

**Rejected.** Preferring the unhealthy host only after it has completed two restores: a fault can span two requests too.

**Cost.** Up to three more failed restores in the retry while the fault lasts. Real damage that arises after the verdict, and that only
those hosts read, does not stop the rollback.

**Tests.** `retry_of_an_abandoned_rollback_prefers_a_recovered_host_to_an_unhealthy_one` and
`first_damaged_read_of_a_host_abandons_the_retry_of_a_rollback`; the case `data/rollback_retry_avoids_recovered_host`, also with
`--full-disk`. Two rows of `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore` required this bug. In them the
healthy host now fails again first, and the same request must still complete on the retry host.
