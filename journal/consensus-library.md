# The consensus library, its log and its proposal path

## Problem

The coordinator needs Raft that runs unchanged on tokio and in a deterministic simulator, on a disk
whose faults the simulator controls.

## Library

From probes that preceded this crate: 200 seeds, each replayed in two processes.

| Option | Seeds whose traces differ | Notes |
|---|---|---|
| `openraft` 0.10.2 with tokio's `watch` | 200 | `watch` wakes receivers in random order |
| `openraft` 0.10.2 with a FIFO watch | 0 | Chosen; it schedules replication and snapshots itself |
| `raft` 0.7.0, election timeout set before each tick | 0 | Four times as many seeds per second, but last released in 2023, two advisories, and a follower with an empty log panics |

Settings that differ from the defaults: one leader per term (the state machine names a leader by its
term), pre-vote, `allow_log_reversion`, and no leader restore. The library puts no deadline on RPCs,
and a lost heartbeat blocks the next, so heartbeats time out before a follower would campaign.

## Log

`redb` was the only crate examined that accepts a simulated disk. It wrote 24.8 KB per 256-byte
commit and cannot yield to simulated time, so the log is this project's own. Each group commit is
one frame, synced before the next is written. Only the last frame can be torn, which distinguishes a
crash from corruption without a second sync.

## At most once

The first version resent a proposal after any failure, since commands are idempotent. That is not
enough: one copy can be refused by the state machine and another applied, and the caller sees the
refusal. Now a batch is valid for one term, whose leader ignores repeats in memory. A proposer that
has applied an entry of a later term without seeing its own knows that it never will, and resubmits.
A change of leader therefore fails no request, unless the proposer installs a snapshot meanwhile.

## Elections

In the simulator, after the leader loses power, a follower's proposal takes 535 ms at least, 607 ms
in the median and 809 ms at most (100 seeds). An idle cluster costs 233 simulator events per second.

With 300 ms syncs and up to 50 ms of latency, the cluster did not become ready in 30 s. An election
needs three vote writes in sequence, which outlast the election timeout, so each preempted the last.
A longer timeout would slow every failover. Instead a replica refuses pre-votes for three times the
duration of its last vote write. With syncs of 50, 150, 300, 600 and 1,000 ms, 20 of 20 seeds each
then start and fail over.

## Speed

`cargo run --release -p sandplane-consensus --example measure`: three replicas and the clients in
one process with 8 worker threads, loopback HTTP, one ext4 virtual disk, 256-byte values in a
persistent map, 4 s per row. The 32-core machine was busy with other work throughout, so these are
lower bounds. Three runs at a load average of about 25, before the two changes below:

| Clients | Commands/s | p50 | p99 |
|---|---|---|---|
| 1, on the leader | 549-626 | 1.5-1.7 ms | 3.1-4.8 ms |
| 1, on a follower | 416-568 | 1.6-2.3 ms | 3.6-4.4 ms |
| 256 | 39,267-51,814 | 4.4-5.8 ms | 10-15 ms |
| 4,096 | 98,842-123,048 | 25-32 ms | 234-241 ms |
| 256, with 1,000,000 rows | 18,423-33,007 | 5.9-9.8 ms | 36-98 ms |

An empty replica caught up with 1,000,000 rows (260 MB) in 2.8-3.9 s. Confined to two shared cores,
the final code reached 36,586 commands/s and caught up in 10.8 s. No run had an unplanned election.

The p99 of 240 ms pointed at compaction. Timers around it showed two stalls on the commit path:
freeing 100,000 purged entries in the library's main task (109 ms on average), and removing segments
in the log writer (41 ms), counting only those above 25 ms. Both moved to the background. Alternating
runs at 4,096 clients, at load averages of 70 to 90:

| Version | Commands/s | p99 |
|---|---|---|
| Before (two runs; a third at load 21 gave 82,208 and 281 ms) | 41,286-44,768 | 335-386 ms |
| Entries freed in the background | 33,870-51,407 | 254-270 ms |
| Segments removed in the background too | 37,357-44,325 | 239-262 ms |

The first change lowers the p99. The effect of the second is within the noise, and needs a quiet
machine to measure. Not tried: preallocated segments (a probe measured 0.14 ms per sync instead of
0.38 ms), pipelined appends, and several commands per entry.
