# The hard cases

## The question for separate machines

Do the changes to rolls, pins, the cache and slow machines shorten the slowest returns of 0cb8704b, on the same 16 hosts with 50 VMs each?
One machine cannot answer that: its hosts share cores, a disk and a page cache, and have no link to limit or cut. [`hard-cases.toml`](../workloads/fleet/hard-cases.toml) has the cases.

**Only slow disks improved clearly. Wherever slots or the store's link ran short, the new code was worse. Only the hit rate met its target.**
Both new builds [evicted the cached packs of running VMs](running-vms-in-the-cache.md). That raised the hit rate, and made each eviction download those packs again while it held a slot.
95fdb20d removed the policy because of these runs, and 6c18f719 changed the scrub's priority. **The code after them has not run on separate machines**, so neither the hit rates nor the regressions below describe it.

## Results

**Each figure is from a single run** of stand-in VMs, in the order of the rows. Pairs are p50 / p99 in ms, of 260 to 1,300 returns unless stated. A miss is a return without an answer in 30 s.
ef3a7ff7 has the changes to [drains](drain-pacing.md), placement, peers, the cache, [slow disks](slow-disks.md), [uploads](slow-uploads.md) and [links](slow-store-link.md).
92f8da44 adds those to the [bulk window](uneven-connections.md), the [scrub](scrub-priority.md), the marker and [empty hosts](returns-after-host-faults.md). Those files have each change's own gain.

| Case | 0cb8704b | ef3a7ff7 | 92f8da44 | Target |
|---|---|---|---|---|
| Steady, an idle wave and a roll | 220 / 1,314 | 248 / 1,239 | 201 / 1,339 | Half the p99 |
| - from the own cache | 157 / 658 | 237 / 728 | 193 / 1,024 | p50 100 |
| - from the store | 509 / 1,685 | 724 / 3,920, of 61 | 1,028 / 3,013, of 40 | p50 430 |
| - hits before the roll; in it | 76%; 46% | 100%; 74% | 98%; 88% | 90% |
| - moved returns that a peer served alone | 0 of 21 | 10 of 67 | 2 of 42 | 90% of those that it has |
| - idle timeout to `idle`, before the roll | 566 / 6,111 | 2,596 / 28,765 | 1,332 / 38,489 | 1,000 / 5,000 |
| - downloaded; uploaded, GiB in 150 s | 91; 7.9 | 81; 11.3 | 111; 11.5 | |
| The roll's two hosts are empty, s | 23; 74 | 80; 102 | 73; over 110 | |
| - `drained`, s | Both over 110 | Both over 110 | 86; over 110 | 32 |
| The next batch of three hosts | 5,484 / 20,152 | 15,358; 53 of 345 missed | 15,901; 16 of 342 missed | 1.25 times steady |
| Two disks at 10 MiB/s | 472 / 4,187 | 349 / 1,688 | 244 / 1,836 | Twice the store's floor |
| The store's link at 125 MB/s | 5,567; 8 of 337 missed | 6,725; 100 of 352 missed | 7,080; 139 of 370 missed | Twice the floor |
| Uploads at 32 MB/s, with a roll | 484 / 8,047 | 467 / 7,400 | 567 / 6,551 | Twice steady |
| - its two hosts are empty; `drained`, s | Over 110 | 88; over 110 | 67; 82 | |
| 6 hosts cut off for 90 s | 576 / 2,640 | 898 / 16,408 | 936 / 22,100 | Twice steady |
| The leader and two hosts lose power | 549 / 3,988 | Not run | 813 / 9,498 | p99 1,500 |
| 16 times the reference's returns | 548 / 3,287 | Not run | 8,124; 152 of 522 missed | |
| 32 times: answers a second, of 45 offered | 18.6 | Not run | 4.1 | 80% of the peak |
| 4 times, from 30 to 70 s later | 24,816; 17 of 228 missed | Not run | 29,618; 99 of 205 missed | Steady |
| Requests of running VMs that failed, in the cases run | 16 | 31 | 405 | |

No digest or write sequence was wrong in any build: 0cb8704b and 92f8da44 each had over 85,000 digests compared, and all resident pages of 112 sessions. Their 119 and 118 rollbacks after the power loss lost no write that was known to be saved.

## What stands in the way

| Case, on 92f8da44 | The slowest 1% waited for |
|---|---|
| Steady | Slower machines, with 37% steal, and the store for the 9 returns that moved. The [own cache's steps](cached-return-steps.md) are limited by the cores. |
| The next batch | **A slot**, for 18 s. All 64 were taken, evictions waited 27 s for read-backs, and half of the downloads were the scrub's. A restore took another 10 s. |
| Slow link | A slot, for 20 s. Evictions waited 88 s for read-backs, against 42 s on 0cb8704b. |
| Partition | A slot, for 14 s. Evictions waited 44 s for read-backs, against 2 s. |
| Overload | A slot, for 27 to 30 s. Evictions waited 74 to 95 s for read-backs, against 34 to 52 s. |
| Slow uploads | A slot for 3 s, and the first answer for 4 s. All had moved. |
| Power loss | The first answer of moved returns, for 11 s, on hosts with 34% steal and 8% idle time |
| Slow disks | The restore and the first answer, for 1 s each |

An evicting VM keeps its slot until its inherited pages are pinned or read back. So every policy that moves downloads from a return to an eviction also moves them into the slot.
0cb8704b collapses in the same way, only later.

The wrong guess was that an eviction's download is free because nobody waits for it. That holds while slots are spare, as in the first rows and on one machine.

## How to read the figures

- **The machines got noisier.** Hypervisors withheld 9% of the hosts' CPU time in the waves of 0cb8704b, 11% in those of ef3a7ff7, and 16% in those of 92f8da44. The leader of ef3a7ff7 lost half of its time, which added about 40 ms to each return.
  That probably explains the slower returns from the own cache; no run isolates it.
- **Harder than it need be.** Each case starts from the state that the previous one left, and no build had recovered its hit rate after the rolls. All cases use caches of about the live bytes.
  The next batch starts 50 s after the first. If that is not `drained` by then, 800 VMs have 704 slots, so it measures an overfull fleet.
- **Easier than the reference.** Sandboxes have 214 MiB and no template. No return finds its VM evicting.
- At 32 times the rate, 498 and 999 further returns found no idle session, and were not sent. Caches of 1.75 times the live bytes were not run.
