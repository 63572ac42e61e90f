# The simulator

## Problem

The promises break only in rare orderings of three replicas, hosts, clients and a slow store. They
must be searched for quickly and replayed exactly, in the production code and in the normal binary.

## Executor

Probes before the design, with one heartbeat per host and second and 50 sleeping tasks per host:

| Runtime | Seeds/s, 5 hosts | Speed-up, 800 hosts | Why not |
|---|---|---|---|
| Own executor on `async-task` | 973 to 1,978 | 151 to 350 | Chosen |
| tokio with a paused clock | 268 to 293 | 122 to 136 | First-in-first-out, so it repeats but does not explore; no nodes |
| madsim | 372 to 396 | 62 to 67 | Needs `--cfg madsim` and patched crates; kept 136 KB per seed |
| commonware-runtime | 234 to 277 | 31 to 34 | No pause or clock skew; 436 packages |
| turmoil | 0.8 | did not finish | Scans every link on every tick |

None models shared bandwidth, which determines how long a wave of evictions lasts.

- **Panics.** `catch_unwind` around the loop misses some: a task handle catches its task's panic and
  rethrows it only if awaited. A panic hook with a thread-local flag sees all.
- **Task delay.** If tasks take no time, a chain of wake-ups always ends before the next message
  arrives. `set_max_task_delay` lets near timers overtake ready tasks.
- **Timers.** The first version kept them in a `BTreeMap`. The second has 17 ms buckets, a heap for
  the earliest one, and lazy cancellation with compaction. 200,000 tasks on 800 machines, each
  sleeping 1 to 10 s inside a timeout, for 180 simulated seconds (6.7 million events), alternately,
  at a load average of about 100 on 32 cores:

  | Timers | CPU seconds | Peak memory |
  |---|---|---|
  | `BTreeMap` | 23.2, 29.3, 31.5 | 112 MB |
  | Buckets | 23.9, 18.5, 17.3 | 138 MB |

  The gain is smaller than expected, and one pair shows none. The rest was not profiled.

## What the research decided

| Source | Adopted |
|---|---|
| FoundationDB | `buggify` sites enabled per run, coverage marks, planted bugs |
| TigerBeetle | The seed picks the configuration and a subset of fault kinds; settling with some nodes left dead; single-bit corruption |
| Jepsen's findings in TigerBeetle | Checks against the world and the clients, since replicas can agree on a wrong answer |

## Observing the committed state

The first plan polled each replica's state after every event and compared it with the last one. That
misses states: a leader can apply an activation and a delete in one batch, while a follower applies
only the first and hands it to a host. Instead each replica publishes a command before it applies
it, and the monitor applies the first copy to a state of its own. It sees every index once, examines
only the changed sessions, and compares later copies with the first.

The objects that a snapshot needs are those that a real restore reads, not those that
`read_references` names, because the collector relies on that function and it can be wrong.

## Independent faults were not enough

Seeds in which a planted bug was caught:

| Planted bug | Independent faults, 200 seeds | With sequences, 300 seeds |
|---|---|---|
| `r13_skips_silent_peer` | 1 | 7 |
| `r13_votes_below_log_floor` | 0 | 3 |
| `r13_campaigns_below_floor`, `r13_ignores_term_floor` | 0 | 0 |

Losing a committed entry takes a lagging follower, a lost disk on the other and an election within
milliseconds, so that order became one drawn sequence. The last two bugs are caught by the consensus
crate's own simulation.

## Speed

`swarm` seeds 0 to 1,999, release build with `planted-bugs`, 6 threads, on a shared 32-core machine
at a load average of 60 to 100: 370, 418 and 418 CPU seconds in three sweeps. That is 287 to 325
seeds per minute and core, at 56.5 simulated seconds and 58,500 events per seed. A sweep of 12,000
seeds on 10 threads had 43 MB resident near its end.
