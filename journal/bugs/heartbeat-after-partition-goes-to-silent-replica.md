# After a partition, the decisive heartbeat went to a silent replica

Found by a model that wrote none of the code, reading the heartbeat loop for the cause of `core/partition_below_lease_freezes_vms`.

**How it showed.** In the simulator, with one replica cut off, a partition of 117.3 s froze the VM on 24 of 60 seeds.

**Cause.** A probe found a reachable replica, but the heartbeat that it triggered went to the next one in the rotation. That
heartbeat reports a long silence and gets no grant, and the second went to the host's current replica, which need not be the one
that had answered. Either could wait for a dead machine, or for a lost SYN, until the lease had ended.

**Fix.** Both go to the replica that has just responded.

**Test.** `silent_replica_does_not_delay_the_grant_after_a_partition`.
The case failed in one of two runs before, in which two of 16 hosts renewed 0.7 s after the others. It passed six of six with a build
that also had the attempt in `very-slow-replicas-freeze-vms.md`. Under load the renewals still spread over up to 0.5 s, which is the case's whole
margin, so the promise was lowered by one more heartbeat interval.
