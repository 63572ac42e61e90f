# A drain's migrations and the slots that resumes need

## Problem

In a congested roll, migrations took the free slots of the other hosts, and the store could not take the evictions that free some. Most returns then waited for a slot.

## Roofline

After the drain of `fleet-roll-congested`, 675 hosts have 43,200 slots and 33,750 VMs. Returns need about 85 slots a second. Nothing is checkpointed, so an eviction
uploads about 80 MB, and 2 GB/s free 25 slots a second. The 9,450 free slots last about 160 s of the load's 270, and 55 s if all 6,250 VMs migrate. The fleet fills just before the load ends even
without a drain. No policy serves every return here: a drain can only choose between ending early and keeping slots.

## Options

Simulated: the reduced `fleet-roll-congested` with `migrate_on_drain = true`, seed 0 and `--stop-after 335s`, one run each. It has about 900 returns to evicted sessions and 265 VMs to move.
Early evictions add returns to VMs that are still uploading, which lowers the median of all returns.

| Reserve of a destination | A busy VM without a destination | Overdue evictions | Migrations | Missed returns | Missed requests | p50 of all returns; of cold ones, s |
|---|---|---|---|---|---|---|
| No drain | | | 0 | 6 | 3 | 0.15; 0.15 |
| `--evict-on-drain` | | | 0 | 256 | 1,347 | 0.15; 0.16 |
| None (the former default) | Is evicted | | All | 353 | 1,800 | 34; 53 |
| None | Is evicted | Replaced | 255 | 298 | 1,435 | 0.16; 40 |
| 1/8 | Is evicted | | 141 | 427 | 2,861 | 7.9; a miss |
| 1/8 | 4 at a time | | 144 | 406 | 2,362 | 3.1; a miss |
| 1/8 | 2 at a time | | 144 | 374 | 2,103 | 0.38; a miss |
| 1/8 | 2 at a time | Replaced | 144 | 328 | 1,950 | 0.15; 52 |
| 1/5 | 2 at a time | | 51 | 217 | 905 | 0.16; 0.17 |
| 1/5 | 2 at a time | Replaced | 51 | 202 | 796 | 0.15; 0.17 |
| **1/8, and 1/4 while it evicts** | **2 at a time, also in a full fleet** | **Replaced** | 115 | 276 | 1,601 | 0.15; 30 |

- The first guess, a reserve with eviction as the fallback, was the worst. The slots were gone, and the drain's evictions also took the store from those that free a slot.
- A fixed reserve of 1/5 is best here, but a healthy fleet at 78% would then evict most of its busy sandboxes. A host's eviction in progress is the only sign of a slow
  store that `apply` has. It is weak in this scenario, whose drain begins 10 s after the congestion. With the chosen rule the healthy roll migrates 130 VMs, against 133 with 1/8.
- The pressure controller counted every eviction in progress as free capacity, however long it took. It now starts another beside an overdue one, and the host's shortest-first order picks the cheaper.
  The gain is small here, because no VM is clean. A period of 2 s gained nothing over 5 s.
- **Cost:** the congested drain no longer ends in 48 s. Its remaining VMs serve on their host, and leave at the store's pace.
- Not built: ranking the victims by their unsaved bytes.

## Migrations that stalled at scale

A read from the source had up to 1 MiB of simulated pages, which stood for a whole VM, so large VMs exceeded the request timeout. The size is now part of the host's
settings, and the simulator scales it.

## Rolls and upgraded hosts

No preference was added. A rolled host returns empty, so placement by load already sends the next batch to it until it reaches the fleet's mean. That is reasoning; the moves for each sandbox were not counted.

## The full size

`fleet-roll-migrating` ran once at the full size, with the scaled reads and without the reserve. Its 6,255 VMs left in 68 s: 3,479 migrated, and 2,776 were evicted with a p99 of 33 s.
From the frozen source's capture until the destination ran took 3 ms at p50 and 5 at p99. That omits the wait for open requests and the client's retry, and coarse pages seldom leave a last round any data.
Which migrations take beyond the goal of 40 s was not traced. The first sample after the drain has only 4,800 VMs, probably because quiet ones leave within a second, so the scenario bounds its migrations and evictions instead.
