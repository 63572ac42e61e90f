# Returns while uploads are slow

## Problem

With uploads limited to 32 MB/s, for writes that compress to 27 MB/s, a roll's returns took 200 / 11,463 ms (p50 / p99). Hosts uploaded 2.7 times the compressed writes,
evictions kept their slots, and returns waited for one.

**Floor.** A return needs no upload. While the writes fit the link, the floor is the steady latency.

## Cause

We suspected compaction. In the simulator it copied nothing: **all extra pages were copies of working sets**, 21,010 for 14,748 new ones. A session may copy half of what it
saves, and one working set beyond that. A working set of 24 MiB that changes by a fifth, beside 9 MiB of writes, uses all of that.

## Design

Two of four PUTs that take over 1 s and four times the best of their size are a *backlog*, which lasts 30 s. Meanwhile an upload copies no working set, compacts to 1.9 times the live bytes
even in a cache shortage, and merges small packs from 128 instead of 32. The order of uploads, and the share for `max_unsaved_age`, are unchanged.

| Rejected by reading | Reason |
|---|---|
| Postponing all compaction | It breaks the bound of 1.9 for as long as the session stays idle, and saves nothing here. |
| The window's own signal | Its baseline rises to the congested duration within 100 PUTs, after which the copies would return. |
| An absolute limit on a PUT's duration | A store with slow connections would never get a working set together. |

## Measurements

*Simulated:* `scenarios/slow/uploads.toml`, seed 0, 660 returns. Without a fault the p99 is 228 ms. The pages are those of the same fleet at half the size.

| | p50 / p99, ms | Misses | Most VMs evicting | Hosts empty, s | Uploaded pages for each new one |
|---|---|---|---|---|---|
| Always copying | 2,218 / miss | 81 | 119 | 52 | 2.4 |
| **Not during a backlog** | 117 / 294 | 0 | 11 | 2 | 1.2 |

*Stand-in processes*, 16 separate hosts with full caches, one run each:

| | p50 / p99, ms | Captured, MB/s | Uploaded, MB/s | The same for each compressed byte | Overdue VMs of the median host |
|---|---|---|---|---|---|
| 0cb8704b | 484 / 8,047 | 23.9 | 27.9 | 2.9 | 40 |
| ef3a7ff7 | 467 / 7,400 | 56.4 | 25.0 | 1.1 | 7 |

So the bytes meet their target, and `max_unsaved_age` is missed less often. **On those hosts the latency does not.** An eviction's upload took 0.25 s, but its read-back 29 s, so returns still waited for slots.
That build evicts the packs of running VMs from a full cache, and lacks the later changes to the bulk window.

**Cost.** A snapshot that is saved during a backlog keeps a scattered working set until its next save. The cold resumes of such snapshots were not measured apart from the others.
