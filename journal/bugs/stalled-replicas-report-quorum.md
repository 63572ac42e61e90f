# Replicas were ready while stalled disks prevented every commit

Found by a model that wrote none of the code, testing disk faults.

**How it showed.** With two disks stalled every resume got 503, but `/readyz`, the metrics and `fleet status` were
healthy.

**Cause.** Readiness meant contact with a quorum, and a heartbeat needs no disk.

**Fix.** The log records since when a write, or the commit of its next entry, has been pending. After
`request_timeout` the replica reports itself as not ready. Lease renewal and the other internal users keep the old
test, because they work without commits. A cluster in which nothing is proposed shows no stall.

**Tests.** `replicas_are_not_ready_while_stalled_disks_prevent_commits`, and the case
`disk/stalled_replicas_report_quorum`.
