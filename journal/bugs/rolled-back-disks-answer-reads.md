# Replicas with rolled-back disks answered reads from that state

A model that tested the operator's tools found it on real processes.

**Symptom.** All replicas of cell 1 started from older copies of their directories. Until they noticed the lost commands, a revoked key got 200, a valid one 401 and a confirmed session 404.
A healthy cell 2 copied that state, withdrew a valid key and created sessions from a replaced build.

**Cause.** Only commands waited for the comparison of the log with the hosts.

**Fix.** `read_recovered_state`, through which clients' reads and the cells' copies go, waits for that comparison too. It takes its read barrier afterwards, so that a follower has applied the command that records a loss.

**Cost.** If several replicas restart while a live host is silent, reads wait for up to 10 s. That includes guest requests through a coordinator.

**A first version** waited for the whole `--suspect-timeout`, as commands do. Twelve upgrade tests then failed: they read a cluster without its hosts, with a timeout of a day. An operator needs that too, so the wait has its own bound.

**What remains.** Reads do not wait for the comparison with the archive, since a restart in an outage of the store would then refuse all requests. If every host that knows a lost command is silent, and the store is slow or down,
a read can still show the older state until the archive is read.

**Tests.** `read_waits_for_the_answer_of_a_host_that_knows_a_lost_session`, with and without a planted bug, and the case `region/rolled_back_disks_answer_from_old_state`.
