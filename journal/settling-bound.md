# The settling bound with a saturated store

## The problem

A congested fleet roll of 16 hosts, with 40 MB/s into the store, failed P4 with `not_settled`. Either the hosts
sent their uploads in a bad order, or the bound was wrong.

The first guess was starvation: the shortest upload goes first, so a large one could wait without end. The run did
not show that. Its store received 60.9 GB in 1,541 s, which is 99% of its bandwidth. The drain had settled within
its bound. Five minutes after the load had ended, 851 other VMs reached their idle timeout, and the audit gave one of
them a fixed 15 minutes. Uploads of that wave took up to 1,035 s.

A search with seven other saturated loads, of 8 hosts and 3 seeds each, found a second case. With incompressible
data, background checkpoints and a store outage of 70 s, a drain exceeded the bound on 2 of 3 seeds. The store was
again full throughout: 77.8 GB at 80 MB/s in one of them. The bound had counted neither pre-copy rounds nor the other
hosts' checkpoints. With compressible data it passed only because it counted uncompressed bytes, 2.5 times too many.

## Options

| Option | Result |
|---|---|
| Send the oldest upload first | No help. With 8 hosts and one upload each, the one that was pending at the end of an outage exceeds its 60 s under both orders. The competitors are on other hosts. |
| A fleet-wide admission order for uploads | Not built. It would make uploads depend on the coordinators, and an evict call would wait behind a whole wave. |
| Count the transfers that begin before the session settles | **Chosen.** No scheduler can finish sooner than the store accepts the bytes. |

The cost is that a store which is slower than the fleet writes has no fixed settling time.

## The check

| Bytes that extend the limit | Result |
|---|---|
| Uncompressed pages of the VMs that time out meanwhile (before) | Too few with checkpoints, and 2.5 times too many without |
| Uncompressed pages of every capture | Rejected: routine checkpoints would extend it although the store is mostly idle. |
| Bytes that the store receives | Exact, but PUTs that repeat without end would extend it without end. |
| **The smaller of the last two** | Chosen. All 21 runs of the search pass, and so does the first workload on 3 seeds. |

The first version failed its own test: the link's byte counter only advances at an event, and PUTs that last
minutes have few. The check now advances it.

The audit now applies this bound to a session that it finds unsettled. With an idle store that is about 30 s, where it was
15 minutes. The tests are in `crates/testing/sim/tests/congestion.rs`.

## A limit that later work cannot extend

A model that wrote none of the code noted that this check reports a stuck session only when the saturation ends, which can be never.

No useful bound is a constant: an upload's share of the store depends on how many hosts send later. But the wait is finite in packs.
A host gives every 16th pack to the upload that has waited longest, and an eviction has at most `precopy_rounds + 2` uploads.
So each session now also has a clock, which stops only while its upload has a PUT in flight on a host that reaches the store,
or waits for that turn, and only up to two PUTs for each object of those uploads. Its limit is fixed at the start: the bound without the store's uploads.

`session_that_is_stuck_beside_a_saturated_store_fails_before_the_saturation_ends` covers a host without the store and a leaked upload slot.
The first version counted only stored objects, so slow PUTs that all failed stopped the clock for 93% of the time. A model's review found
that; `upload_whose_slow_puts_all_fail_stalls` covers it.
The 17 reduced scenarios and `fleet-roll` at full size pass on seed 0. A single PUT that never ends would still stop the clock; the engine's request timeout ends it.

## The allowance for lasting damage

The published bound does not cover lasting damage, and 10 of 312,000 seeds of `swarm` [once needed more](simulator-blind-spots.md).
Every session of a host then got 24 s or more for each page that its VMs lacked: 6,144 s in a directed eviction of 2.7 s.

| Option | Result |
|---|---|
| Count ranges instead of pages | That eviction gets 144 s. But small packs have one range for each page, and a drain of 36 s still gets 4,800 s. |
| The time in which the host reads damaged objects | Exact, but a blocked guest repeats its read without end. |
| **The smaller of the two, only for sessions that lack pages of a damaged snapshot** | Chosen. A drain is excused only while no other session is on its host. |

| Test in `swarm/damage_allowance_tests.rs` | Time after the bound |
|---|---|
| A stuck session beside a damaged one | Reported after 0.1 s |
| A stuck session with damage | Reported after 5.4 s |
| The same, while its host reads a damaged pack in every second | Reported after 144 s |
| A drain of five damaged VMs and an intact one, with one range for each page, one read at a time and 64 kB/s | Ends after up to 120 s, and the intact session within the bound |

The first three fail if every session gets the larger term. The last needs the allowance, so the former check without one was wrong.

Only plans with unrepaired packs were run, on a454e24 with this change:

| Plans | Runs | With an allowance | Needed it | Longest need | Largest share of the limit |
|---|---|---|---|---|---|
| Unchanged | 4,459 | 250 | 5 | 38 s | 6% |
| Lazy, without a cache, one read at a time, all hosts drained; damage after a restore, and no other fault but drains | 1,474 | 478 | 21 | 117 s | 16% |

None failed to settle or drain. Each that needed the allowance ended at least 29 s before its host's reading time was used up.
Two unchanged plans failed before the settling phase, and are not diagnosed: 29217 with `good_copy_not_saved`, and 31792 with
`unexplained_expiry`. Both pass on de39f3c, where other changes give them other traces. There, 2,477 further runs of both kinds passed.

## The sweep

The sweep and the changed sessions shared one queue, which was emptied in rounds. With 400 sessions and listings of 2 s,
a round takes 50 s, and a deleted session waited for it. During a store outage the sweep could also fill the queue's
100,000 entries, so that changes were dropped. Each now has its own queue and its own 16 concurrent collections.
Retrying a failed session within the sweep, without a queue, was rejected: 16 sessions that always fail would stop it.
