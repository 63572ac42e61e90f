# A partition within the stated margin of the lease froze VMs

Found by two models that wrote none of the code, testing partitions on real processes.

**How it showed.** After a partition of 117 s some VMs refused requests for up to a second. Nothing was lost.

**Cause.** The margin of one heartbeat interval covers the age of the last grant, but not the time from the partition's
end to the next one: the next heartbeat, a backoff, or TCP's next SYN.

**Fix.** In the last two intervals of an unrenewed lease, the host sends `GET /healthz` to one replica after the other,
32 times in an interval. The first response ends the probes and triggers a heartbeat on a new stream. More frequent
heartbeats would load the replicas, most of all during a quorum loss, and a longer grant would move every expiry.

**Cost.** Up to 64 connection attempts for each host and partition.

**What remains.** A grant takes up to 80 ms and a few round trips after the partition's end, which the margin
does not cover if the partition also began just before a heartbeat. No margin of one interval can, so the promise is now the lease less two
intervals, 115 s. `core/partition_below_lease_freezes_vms` uses that instead of 117 s.

One further cause is fixed: see `heartbeat-after-partition-goes-to-silent-replica.md`.

**Tests.** `partition_within_the_margin_of_the_lease_freezes_no_vm`, and the cases `core/partition_below_lease_freezes_vms` and
`core/partition_within_lease_freezes_vm`. The expected failure `core/partition_near_lease_freezes_vms` has 117 s, and depends on a race.
