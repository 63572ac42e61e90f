# One host with corrupt reads failed every attempt of a rollback

**Found by** a model that wrote none of the code, testing the fixes of rollbacks on real processes.

**How it showed.** A session's host was down, its snapshot was intact, and the emptiest host had corrupt store reads. Six
rollbacks in a row got 503, although a healthy host completed the restore each time. Nothing was lost.

**Cause.** A regression of [the check of a rollback's target](corrupt-verdict-does-not-stop-rollback.md). The faulty host's report
made the snapshot `suspect`, the healthy host's lazy restore ended before the verdict, and the activation abandoned it. The faulty
host's `restore_failed` mark ended after three probes, sooner than the verification, so the retry began on that host again.

**Open.** A resume that names a healthy `host` succeeds. A candidate fix records the host that completed the abandoned restore, and
starts the next rollback there. It passes on the state machine, and is not yet verified on real processes.

**Test.** The case `data/faulty_host_blocks_rollback`, which is an expected failure.
