# A rewrite filled its host's disk, or blocked the drain of a full one

Found by a model that wrote none of the code, testing the data path.

**How it showed.** A `verify` of a healthy session during its eviction took a host from 92 MiB of free space to none. The
session stayed `evicting`, and another session's write failed. On a full disk the same call, or 6 s of corrupt reads,
blocked the drain.

**Cause.** A rewrite installed all missing pages into its VM, the whole template included, and retried a failed install
without limit.

**Fix.** It installs them only if they, and those of the host's other rewrites, leave the disk's reserve free. Otherwise,
or after a failed install, it reads them once to learn which are readable, and the upload reads them again beside the
VM's capture.

| Option | Result |
|---|---|
| Stop a rewrite that is no longer required | Leaves the rewrites that are required |
| Inherit the pages that do not fit | Loses a page whose only intact copy is in the cache, as that of a damaged template is. The session would be `dead`. |
| Never install | Downloads every uncached page twice, and the cache can evict an only copy between the two reads |
| Install if there is room | Chosen |

**Cost.** On a disk with little space, a rewrite downloads its uncached pages twice. A VM of the first release cannot be
captured in full while it lacks pages, so its rewrite still needs the space.

**Tests.** `rewrite_on_a_full_disk_stores_the_missing_pages_without_installing_them`,
`claims_leave_the_reserve_of_the_disk_free`, and the cases `data/verification_makes_eviction_fill_disk` and
`data/rewrite_blocks_drain_of_full_disk`. `swarm` takes the second path at a `buggify` site and on full disks.
