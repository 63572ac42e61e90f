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
