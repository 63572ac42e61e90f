# Restoring the bounds of the scenarios

## Problem

Between releases 0dd6cdd and 9804ebf, bounds and workloads of the scenario files were eased, mostly after a run had failed.
A model that wrote none of those changes listed them. Since the read-back, no partition or wave had run at full size.

## Decision

Each former bound is the `max` again. Where the system does not meet it, a `known_max` caps the present value, so that a further
regression still fails. [Benchmarks](earlier-benchmarks.md#expected-failures) has the figures. These were not restored:

| Former test | Why it was wrong | Replacement |
|---|---|---|
| `fleet-roll-full` drained at 40 s, and then at 50 s | The upload that must run alone has not ended by then, since a guest's writes take time. At a tenth, 40 s fails that precondition on 2 of 2 seeds, and 50 s on seed 0. | 80 s. The load lasts the former hour, so the wave ends closer to the audit than it did. |
| `heartbeat-partition-dead-hosts` at a 25th | 1.2 dead hosts became 2, while the bound on rollbacks was divided exactly | A tenth, which is exact. It now also bounds each interval, and allows no missed cold resume. |
| The two long partitions bounded missed resumes and requests by their former classes | A return to an unreachable session was a request, and is now a resume. Reduced `-past-lease`, seeds 0 to 2: 55 + 4,148 on 3d6628c, 117 + 3,964 on d7dbb1a. | The sum of both bounds is at most the former one, at both sizes |
| `outage_recovery_seconds` counted every miss | A resume that waits for a partitioned host counted for each later outage | It counts every other miss |

`hosts-return-empty` keeps its hosts off for 30 s again, with the former times relative to the end of its drain, which comes 190 s later.
The hosts must be seen drained by one given poll, and `wave_seconds` now checks that. With polls 60 s apart the drain had to take 120 to 180 s, and
the new check failed on one of seven reduced runs, which took 136 to 200 s; the full size took 134 s. The polls are now 110 s apart, which allows 110 to 220 s.

## Blocked requests in `heartbeat-partition-store`

Blocked and missed requests had tripled, and the cause was inferred to be the limited background load and templates that are read on demand.
That was wrong. Each row is the sum over seeds 0 to 11 of the reduced size.

| Build | Blocked | Missed |
|---|---|---|
| 3d6628c, before the work on the resume path | 23 | 26 |
| d7dbb1a, with the bulk window and the new placement | 29 | 31 |
| e571f4f, with the new prediction and template admission | 28 | 30 |
| **ea07baa, its successor, which changes only the simulator and the load** | **86** | **90** |
| b30cb25 | 63 | 107 |
| b30cb25 without a limit on the install rate | 63 | 111 |
| With a window fixed at 16; at 128 | 51; 51 | 88; 105 |
| With a window of 128, and no limit on the install rate | 54 | 111 |
| With the placement of release 0dd6cdd | 55 | 82 |
| With the first host outside the partition | 3 | 25 |
| With the first host never preferred as a last host | 10 | 45 |

So the product did not regress; the model stopped flattering it. Before ea07baa a transfer that stood for 16 connections took one share of a
link, and installs were free. Which part of that commit matters most was not isolated: no single ablation undoes it.

The reduced size exaggerates the count. Every preloaded session last ran on the first host, which therefore takes most resumes of the first
seconds, and cannot load five sandboxes before the partition. At full size that host adds a fifth (seed 17103: 63 blocked and 146 missed; 47 and 120
without it). Changing the preload would meet the reduced bounds, but eases the workload, so it was not done.

| Attempt at full size, seed 17103 | Blocked (bound 80) | Missed (90) | Cold p99, s (0.5) |
|---|---|---|---|
| b30cb25 | 63 | 146 | 0.35 |
| A window fixed at 16, which does not yield to working sets | 31 | 91 | 0.60 |

A faster load thus trades one bound for another, and still misses. About 30 of the missed requests have the next section's cause. Only eager
restores remove the rest, and `heartbeat-partition-store-eager` shows their price.

## Returns to a VM that is being evicted

The first full-size runs of the partitions since the read-back missed 12 to 21 returns, where 9804ebf missed up to 6. All but at most one in a run were returns during
an upload. A VM that is frozen for its eviction serves again only once its host has applied a new epoch (R25), which a partitioned host cannot do, and the
read-back keeps a VM in that state for longer. The promises allow the delay. Resuming elsewhere from the final snapshot would
skip the read-back that protects the only good copy, so the bounds are expected failures.

## `coordinator-faults`

Seed 0 misses one request at full size, which was not traced. Seed 4 misses two at the reduced size, and one at the detailed size. The last belongs to a session that was resumed for the first time during the forced wave.
Its host installed pages at least every 80 ms throughout, so it is slow and does not hang. With coarse pages one fault took 12 s, because the model charges the
read-back of a pack up to 16 connections for one slot of the window. One connection would understate its speed as much, so the model was left.

## The caps of `combined`

The full size allowed 300 missed resumes and 400 missed requests, for a measured 58 to 77 and 42 to 44. It now allows 130 and 90.
Release 9804ebf allowed 0.75 s in an interval of the reduced size. As a cap that passed 19 seeds, and then failed 2 of seeds 100 to 113, with 0.81 and 0.93 s.
So the cap stays at 1.2 s, and the bound of 0.5 s stays an expected failure.

## Lowering the caps of the rolls

Reduced sizes on 92f8da44. No scenario had bounded peer resumes since they left the cold class; these two, `hosts-return-empty` and `combined` now do.

| Measure | Seeds | Measured, s | Cap before; now, s |
|---|---|---|---|
| `fleet-roll`: eviction p99 | 0 to 3 | 28 to 43 | 340; 70 |
| Cold p99 | | 0.28 to 0.32 | 0.5; the bound of 0.4 |
| Peer p99 | | 0.28 to 0.30 | None; 0.4 |
| `fleet-roll-migrating`: the drain | 0 to 2 | 34 to 63 | 150; 100 |
| Peer p99 | | 0.28 to 0.29 | None; 0.4 |

`combined` fails the cold bound of 3 s for peers, which is an expected failure: with seed 0, one return spans 2 s of lost replies and takes 3.04 s.
The caps of the full sizes stay until those have run to their end.
