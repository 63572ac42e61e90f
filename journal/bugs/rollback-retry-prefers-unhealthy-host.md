# The retry of a rollback prefers an unhealthy host to healthy ones

Found by a model that wrote none of the code, testing the fix of [four faulty hosts](four-faulty-hosts-block-rollback.md).

**Symptom.** A rollback got 503 during a store fault that affected every host: corrupt reads, or an outage of 2 minutes. Its retry after
the fault ran on the only `write_denied` host, beside four healthy and empty ones. The session accepted writes, and stayed `evicting`.
On a `disk_full` host instead, a read had no answer in 20 s, because its pages could not be installed. bfd9cb08 chooses a healthy host.

**Cause.** `failed_hosts` records a failure even if no host did better, and never expires. For a rollback, `choose_next_host` preferred
every unlisted host, whatever its health, and the leader's `move_restore` did not move it to a listed one. An ordinary resume preferred
a `disk_full` host likewise.

**Fix.** A healthy host comes first even if it is listed. The exception is a `disk_full` or `write_denied` `rollback_retry_host`, which has
completed the restore, if every healthy host is listed. Only that host is exempt from a move to a listed one, so the field now remains
until its host fails a restore or a VM runs.

**Rejected.** Preferring an unhealthy host after two failed requests: a store fault can span both.

**Cost.** A request tries four hosts. If at least four were healthy and all of those had a lasting fault, no retry reached an unhealthy
host, until [a later fix](retries-repeat-failed-unhealthy-host.md). The case `data/faulty_hosts_precede_low_space_host` showed it, also on
release 9804ebf.

**Tests.** `retry_of_a_rollback_that_no_host_completed_prefers_a_healthy_host`; the case `data/rollback_retry_prefers_unhealthy_host`, also
with `--full-disk` and `--outage`. `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore` has its `restore_failed` row
again, and rows with an untried healthy host. One row of `retries_of_a_resume_cycle_through_the_hosts_that_can_save` was reversed for
a `disk_full` host, which that later fix undid. Two new rows check the cycle when no host is healthy.
