# One host with corrupt reads failed every attempt of a rollback

**Found by** a model that wrote none of the code, testing the fixes of rollbacks on real processes.

**How it showed.** A session's host was down, its snapshot was intact, and the emptiest host had corrupt store reads. Six
rollbacks in a row got 503, although a healthy host completed the restore each time. Nothing was lost.

**Cause.** A regression of [the check of a rollback's target](corrupt-verdict-does-not-stop-rollback.md). The faulty host's report
made the snapshot `suspect`, the healthy host's lazy restore ended before the verdict, and the activation abandoned it. The faulty
host's `restore_failed` mark ended after three probes, sooner than the verification, so the retry began on that host again.

**Fix.** The abandonment records the host that completed the restore after another had failed it, in `rollback_retry_host`. The
next rollback without a `host` starts there, if that host is healthy and has capacity. Only placement changes, and the check does not.

**Cost.** The first attempt still gets 503. A session record with version 4 fields grows by one optional host id.

**Rejected.** Excluding the hosts that failed: with several faulty hosts, the list would have to grow across attempts, and needs
a fallback when no other host is left. It [proved necessary](four-faulty-hosts-block-rollback.md).

**Tests.** `retry_of_an_abandoned_rollback_prefers_the_host_that_completed_its_restore`, and the case
`data/faulty_host_blocks_rollback`.
