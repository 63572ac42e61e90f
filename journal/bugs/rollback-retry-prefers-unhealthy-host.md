# The retry of a rollback prefers an unhealthy host to healthy ones

Found by a model that wrote none of the code, testing the fix of [four faulty hosts](four-faulty-hosts-block-rollback.md).

**Symptom.** A rollback got 503 during a store fault that affected every host: corrupt reads, or an outage of 2 minutes. Its retry after
the fault ran on the only `write_denied` host, beside four healthy and empty ones. The session accepted writes, and stayed `evicting`.
On a `disk_full` host instead, a read had no answer in 20 s, because its pages could not be installed. bfd9cb08 chooses a healthy host.

**Cause.** `failed_hosts` records a failure even if no host did better, and never expires. For a rollback, `choose_next_host` prefers
every unlisted host, whatever its health, and the leader's `move_restore` does not move it to a listed one.

**Open.** Untried: prefer an unhealthy host only if the healthy ones have failed in two requests, or if it has completed a restore that
they failed. A retry after the end of a fault that spanned two requests would still be misplaced, unless the order alternates.

**Test.** The case `data/rollback_retry_prefers_unhealthy_host`, also with `--full-disk` and `--outage`.
