# Replicas that return with an empty or old disk

## Problem

Raft assumes that a disk never forgets. In a probe with stock `openraft`, a follower was wiped while
the third replica lagged and the leader was isolated; it voted, and 9 to 10 acknowledged writes were
missing on the new leader. A disk id detects a wipe, but not a restored image.

## Options

| Option | Verdict |
|---|---|
| A disk id, and a membership change for a new one | Not built. Misses rollbacks. |
| Never vote until caught up with a leader | Not built. A restart of all three never elects a leader. |
| A floor from a majority | Not built. The restarted replica and a lagging peer are a majority. The planted bug `r13_skips_silent_peer` behaves like this, and loses writes. |
| A floor from both peers after every start | Chosen. Costs availability when one replica is down and another restarts. |

## How the floor is enforced without changing the library

- **Term.** Before `openraft` starts, the replica stores an uncommitted vote for itself in the floor's
  term. With one leader per term, that vote rejects every other candidate of the term and every
  older leader, and accepts the term's elected leader. No separate check is needed.
- **Log.** The vote handler refuses logs below the floor, and elections are disabled until the
  *durable* log reaches it. Two paths campaign regardless of that switch: `enable_leader_restore`
  (disabled) and a leadership transfer (refused in the handler).
- **Replies come from memory, not from disk.** A leader sends entries before it has synced them, so
  a follower can have acknowledged an entry that is on no other disk yet.
- **The floor can therefore be unreachable**, if that leader then loses power. The query repeats while
  the log is below the floor, and the lower result is kept. The plan was to repeat it only while
  there is no leader; the simpler condition covers that case, and every fresh floor is valid.

## Bootstrap

The first idea was that the lowest id founds the cluster with a random id. If the founder is wiped
before a peer has stored anything, a late message from its first life can split the cluster between
two ids. Instead, every member that sees all logs empty writes the *same* initial snapshot, so any
number can do it at once. A restore is the same path with another state; floor replies carry the
backup's hash. The group id is an ordinary committed entry. Until it is applied, a replica cannot
recognize a foreign one; it is not ready during that time.

## Evidence

The sweep injects 40 faults per seed under load: loss, duplicates, messages up to 10 s late, one-way
partitions, kills, pauses, power losses of one or all machines, full disks, stalled syncs, and any
earlier image of a disk. It passed 2,400 seeds (1000..1400, 2000..2400, and so on to 6400).

Each guard was then disabled. Scripted tests find every one; the random sweep finds two of them only
rarely, which is why both exist.

| Planted bug | Failing seeds of 300 |
|---|---|
| `raft_log_skips_fsync` | 292 |
| `r13_votes_below_log_floor` | 45 |
| `r13_skips_silent_peer` | 27 |
| `r13_campaigns_below_floor` | 3 |
| `r13_ignores_term_floor` | 1 |

`r14_accepts_foreign_replica` at first went undetected: it disabled the check on messages, and the
comparison of floor replies still refused the foreign disk. It now disables both.

## Not covered

Two disks that lose data at once can lose commands, and nothing detects it.
