# The archived log

## Problem

Five of the eleven known ways to lose work were in recovery from a backup, and each fix had produced another. They had one cause: effects left the
cluster on the authority of a log that can go back. Hints, tombstone notes, counter floors and move records each copied a part of that log to the store.
So the replicas now store the log itself. This file covers the writer and bucket moves.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the writer gets commands | Raft's log, which is in memory anyway. After a compaction it writes a base. | A queue filled by `apply`: a second copy, with its own bound for a long outage |
| How replicas learn the archived index | One call to each peer for each segment, and a query after 400 ms of lag | A log entry for each segment: ten commits a second, and an idle cluster needs a special case to stop |
| Whether a stored segment is ours | The random proposal id of its last command | Term and index: a cluster whose disks were all rolled back uses both again |
| A paused writer recreates a trimmed key | Trimming deletes bases first, and the writer checks its base after each create | Checking the predecessor needs ordered deletes. A batch delete is unordered, and ten single deletes a second barely keep up. |
| The timeline's id | The store id, which already changed at each restore and move, and names the marker that hosts check | A second id, with a second challenge |
| A base | Parts of 4 MiB, encoded on demand | One object, which the writer would hold in memory |
| A store that ignores `If-None-Match` | A lookup first, and a copy of each segment under its hash | Only hashed keys, which lose the fence on stores that have it |
| Opening after a move | An operator's command, which checks the seal and the 256 newest manifests | Automatic at the restart, when the copy may still be running |

## Measurements

Simulated, with the latencies of `wave.toml` (PUT 70 ms at p50 and 140 ms at p99; GET 26 and 90 ms), 50 commands a second and no congestion. The lag
runs from a commit until all three replicas count it as archived: `cargo test --workspace --test recovery command_is_archived -- --nocapture`.

| Seed | p50 | p99 | Segments in 60 s |
|---|---|---|---|
| 0 | 160 ms | 290 ms | 578 |
| 1 | 156 ms | 275 ms | 592 |
| 2 | 155 ms | 277 ms | 581 |

That is one and a half times a PUT and a GET. With the GET overlapping the next PUT, the three seeds have 142 to 144 ms at p50 and 247 to 254 ms at p99, for 804 to 825 segments. The lag
while a wave saturates the store has not been measured. An idle cluster writes two bases, 15 minutes apart, and then nothing.

`idle-wave --reduced` with seed 1 went from 4.33 to 4.53 million simulator events, and the archive's own functions were 0.24% of the profile.

A backup's export now uses the same encoder as a base. With 200,000 sessions, one `fleet backup` raised a replica from 183 to 262 MiB in release
e5be025f, and from 205 to 211 MiB afterwards (one run each; the second is a debug build). The client can still hedge the read barrier, but the
response's head no longer waits for the encoding, and a dropped duplicate stops encoding.

## What failed

- A segment that only added a base took the base's index. If later segments had passed that base, the archived index fell, and the
  replicas reported a lost log. The unit tests and 150 seeds missed it, because they wrote no periodic base. With a base every 2 or 16
  segments and a replay every 2 s, 77 of 200 seeds failed.
- The first version assumed that a store without the condition can only lose its last segment. A late PUT can replace any.
- Refusing every unsealed change of address broke local clusters, whose store gets a new port at each start. They now abandon their timeline.
- Moving `BindStore` to the legacy commands dropped its permission to apply during a recovery. The replay of released transitions caught that.
- At 6 s of store latency a delete took 30 s, and the CLI gave up. I first blamed the fixed timeout of 10 s, which was indeed shorter
  than a segment's PUT and GET, and then the segment in flight. The leader now creates each segment while it checks the previous one, which
  cuts the worst wait from four requests to three, but the delete still took 30.1 s: its tombstone is three more requests. The archive
  makes a delete final, so the reply now waits at most 5 s for the tombstone, and takes 23 s.
- After `--abandon-timeline` of a sealed timeline, the recovered one had the same generation as the given-up successor. A host that had been
  off refused it whenever its nonce was lower. Such a recovery now skips 1,000 generations.
- `swarm` found three faults of `fleet store open`. It answered before the bucket had the new timeline, so an immediate recovery was refused (1 of
  110 seeds with recoveries). A repeated request took its own timeline for another cluster's (1 of 1,100). A manifest that the sealed bucket lacks
  too blocked it without advice (2 of 4,000).

## A late PUT on a store that ignores the condition

Two writers can create one segment with different numbers of commands. If the shorter PUT lands last, and that segment is the last, the archive
ends before a confirmed command. Every segment has a copy under its hash, so nothing is gone.

| Option | Verdict |
|---|---|
| Rely on the next write, which detects the replacement | The former state: no protection if the replicas are lost first |
| Treat the longest copy as the end | Its fork can have a lower sequence number than the last key, so no opening can follow it |
| Merge the copies in every replay | The end's index would not be that of its stored segment, which every comparison assumes |
| **A recovery first appends the hidden commands** | Chosen. It reads only the copies that have a sibling, and can be repeated. |

It relies on the listing of `copies/`. If that omits the copy, a host that knows the later index still refuses the recovery.

## Why an abandonment does not wait for the hosts

The plan was to let `--abandon-timeline` take effect once most hosts know the new timeline. That is not built, and no wait closes the gap.

An abandoned bucket is unreachable, so it gets no seal, and only a host can tell a later recovery that it is outdated. That recovery asks every
host that has a lease in the bucket's archive. One informed host refuses it, and one that is restarted or given up makes it require consent. So
stale data needs every such host to keep its agent running and yet never hear of the new timeline. Take two runs in which all of them are silent from the
abandonment on: in one they are dead, and in the other partitioned until that recovery. The cluster cannot tell the runs apart. If it waits,
it never continues in the first; if a timeout or the operator ends the wait, it continues in the second. A host that is not silent learns the archived
position with its next heartbeat, and no create or save completes without an informed host. So the wait would protect only the deletes, drains
and templates of one heartbeat interval, against the loss of all replicas in that interval and a recovery from the wrong bucket.

## Limits

- An abandoned bucket has no seal, so it must be deleted. A recovery from it is refused only by a host that knows the later timeline.
