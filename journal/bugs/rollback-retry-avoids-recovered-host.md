# The retry of a rollback avoids a healthy host that has recovered

Found by a model that wrote none of the code, testing the [preference for healthy hosts](rollback-retry-prefers-unhealthy-host.md).

**Symptom.** A rollback got 503 while the only healthy host had corrupt reads. Its retry, 5 s after the end of that fault, ran on a
`write_denied` host. The session accepted a write, and stayed `evicting`. On a `disk_full` host instead, a read had no answer in 20 s.
c97bc77b also chooses the `write_denied` host, and bfd9cb08 the healthy one.

**Cause.** The unhealthy host completed the first request's restore, so it is the `rollback_retry_host`, which precedes the healthy hosts
in `failed_hosts`. Neither field expires. A completed restore does not show that a host can save the session or install its pages.

**Open.** Untried: let a listed healthy host read the snapshot again before the retry, in a way that cannot make it suspect.
Without that read, the state equals that of `data/rollback_moves_back_to_faulty_host`, whose fault lasts.

**Test.** The case `data/rollback_retry_avoids_recovered_host`, also with `--full-disk`.
