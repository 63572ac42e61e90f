# What a drain costs the replicas, and how fast its VMs leave

## Problem

At 432 hosts a roll stalled all replicas for 32 s, and a VM spent 91% of its time [waiting to leave](where-the-time-goes.md).

## The stall

A state of 432 hosts with 105 of 119 slots in use, 65 of them draining, got one second's reports: 2,080 of `Departing`. In the test profile on a loaded machine, 12 runs each:

| | `apply` | The proposer's ranking |
|---|---|---|
| Before | 17 to 31 s | 45 to 82 ms |
| After | 9 to 16 ms | 19 to 37 ms |

`perf` gave 89% to `has_capacity_beyond_reserve` and its iterator, which looked for an eviction among each host's assignments, for all hosts and each report. Three changes remove that:

- A host counts its assignments by kind, and an index holds the hosts that have not entered their reserve. Both are derived, so old logs replay to the same state.
- The reserve of memory is rounded to whole VMs, so the index can hold hosts that lack room for a given size. From rules version 6 the search ends after 32 of them.
- The replica plans each report in its own state, and commits only those that would change it. A batch without any is answered after a read barrier, so a replica without a quorum still fails it.

Rejected by reasoning: recording that a VM waits, so that its host stops reporting. A free slot on any host would then have to wake it from within `apply`, without a ranking.

The other walks over all hosts in `apply` belong to recoveries, upgrades and templates. A full fleet's queue examined all hosts for each of up to 1,024 requests every 50 ms, and now once for each size.
One remains: if the hosts have memory but no disk space, a placement that fails examines each of them.

## Pacing

The [reserve for resumes](drain-capacity.md) was chosen for a congested store. On a healthy one it gains nothing: an evicted busy VM returns with its next request, and takes a slot of that reserve anyway.
`apply` has no clock, so the source says whether its uploads are fast: three in a row took under 5 s, and none in flight is older.

| With fast uploads | Result |
|---|---|
| A reserve of a 32nd, eight fallback evictions at a time, and a repeat whenever a VM has left | Four hosts of 28 slots on one machine: the source was empty after 3.6 s, but took the last slots. 11 returns got `no_capacity`, and their p99 was 4.2 s. |
| **A reserve of a 16th, and at least one VM; unused VMs elsewhere are evicted to make room; a repeat when a migration ends** | Chosen. The fallback stays at two a second, since it only moves the shortage to the returns. |

Two drains in a row on stand-in processes, `local-large.toml` with caches of 1.5 times the live bytes on an idle 32-core machine, three alternating runs each. One of six hosts drains for 14 s, and then another.
The other five lack the slots for all VMs, and the idle timeout of 10 s leaves no VM to evict early. Both columns differ also in [placement](placement.md#keeping-a-sessions-cache) and [peer reads](peer-reads.md#racing-a-late-peer).

| | Before | With the chosen row |
|---|---|---|
| The first host is empty, s | 12.3, 5.3, 7.3 | 4.3, 4.4, 4.3 |
| The second, s | Over 14, 9.4, 12.4 | 4.4, 7.5, 4.4 |
| Returns in the first drain, p50 / maximum, ms | 139 / 7,022; 78 / 3,535; 98 / 3,815 | **909 / 6,051; 621 / 4,509; 586 / 6,977** |
| In the second | 78 / 1,337; 80 / 1,803; 65 / 328 | 68 / 1,337; 66 / 248; 77 / 899 |

So where slots are short, a faster drain only begins the shortage sooner. A busy VM with fast uploads therefore waits 15 s for a destination before the fallback applies. That is the default
`--pressure-idle-time`, after which a VM that nobody uses makes room. The wait has simulated tests, and was not measured on processes. A shortage that outlasts it still delays returns.

A failed idea: a migration waits up to 15 s for a due checkpoint, so I raised that upload to the priority of a pre-copy round. The reduced `fleet-roll-migrating` then drained in 41, 74 and 46 s instead of 36, 60 and 23 s
(seeds 0 to 2), because the drain's evictions share that priority. The scenario's VMs all begin their checkpoints together, which fills its store.

**Cost:** a drain in a full fleet takes up to 15 s longer. One in a nearly full fleet evicts VMs that have been unused for `--pressure-idle-time`, instead of VMs in use.
