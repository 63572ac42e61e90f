# Returns beside a slow disk

## Problem

With two of 16 disks at 10 MiB/s and 200 operations a second, returns took 160 / 10,934 ms (p50 / p99). The hosts stayed `healthy` for 60 s: the only test was a
sync of one byte within 3 s. Their sessions kept returning to them for their caches, and each read waited behind the deferred installs and cache writes.

**Floor.** Such a disk needs 1 s for a working set of 10 MB, and the store 285 ms for the whole return. So the floor is the store's path.

## Design

1. **The store joins an urgent cache read** after 100 ms, and after 5 ms once it has been faster. At most four reads then wait for the disk, since each occupies a thread and cannot be cancelled.
   A failed or wrong answer of the store is ignored, so a cached page still needs no store, and a pin still covers damage.
2. **A host knows that its disk is slow** once a cache read or write has taken 500 ms. It says so only when the leader asks about an overdue restore, or about its disk.
   The restore moves, and the host is marked, only if another host answers without a fault. No VM is evicted, and no lease or pin depends on it.
3. **It recovers by bandwidth:** 4 MiB written and synced within 250 ms, tried every 2 s.

| Rejected by reading | Reason |
|---|---|
| Reporting a slow disk in heartbeats | It saves the first return. But disks that share a busy device would all turn unhealthy, and raise alerts, while no return is slow. |
| A lower timeout for the sync of one byte | An idle slow disk passes it, so the host would return as the emptiest one every few seconds. Restores wait for no sync. |
| A late read as a miss | The fault would then queue behind others that wait for the store, also in an outage. |
| Hedging to a peer | The host with the cache is the session's last host, so there is no peer. |

## Measurements

*Simulated:* `scenarios/slow/disks.toml`, seed 0, about 420 returns in the fault. The p99 without a fault is 228 ms, and that of a cold return 840.

| | p99, ms | Missed requests of running VMs |
|---|---|---|
| Neither change | 961 | 21 |
| Hedged reads alone | 2,843 | 0 |
| Health alone | 744 | 19 |
| **Both** | 724 | 0 |

The simulated disk has one queue and no page cache, so even the old probe found it stalled, and the first row flatters the old code. **Hedging alone was worse than nothing:** it shortens that queue,
so the host stayed `healthy` while its VMs' own disks were slow. Health alone leaves the running VMs' faults waiting for 30 s.

*Stand-in processes:* four hosts on four busy cores, working sets of 12 MiB, 78 to 110 returns in 50 s. One host had ext4 on a device of `qemu-storage-daemon` with the same limits, and its cache's pages were dropped each second.

| p50 / p99, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 6fcb6894 | 81 / 7,097 | 90 / 8,510 | 114 / 8,507 |
| ef3a7ff7, and 92f8da44 in the last run | 128 / 1,514 | 136 / 583 | 84 / 588 |

On 16 separate hosts, one run each: 472 / 4,187 on 0cb8704b, and 349 / 1,688 on ef3a7ff7. Both builds of each comparison differ in other changes too.

**The target of 570 ms is missed.** An eighth of the returns become cold, so the fleet's p99 is about a cold return's p90, which is 680 ms in the simulator on healthy hosts. The 285 ms are the floor of a median.

**Cost.** The slow host's sessions move, which about doubled the four hosts' downloads. A slow disk gets up to 2 MiB/s of probes, and one below 17 MB/s never counts as recovered.
A VM's own disk file stays on that disk. Writes to it were not changed, since the page cache takes them and background loads already wait for it.
