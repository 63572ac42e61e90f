# The cost of one cell

**Problem.** Before two redesigns, a resume and its eviction (a *cycle*) cost the leader 700 µs at 200,000 sessions and 2,000 µs
at 2,000,000, and an idle leader spun. The goal is 200 µs at any size. **It is missed: a cycle costs about 800 µs, but no longer
more in a larger cell.**

## Measured

One machine with 32 virtual cores of an AMD EPYC and nothing else on it, a release build, loopback, no TLS. Each of three replicas
has 6 cores, and so have the 800 synthetic hosts with 250 slots each, and the clients. The store answers in 25 ms. Twenty
tenants send requests with their keys, and each session has one label. Every response was checked, and none failed. A list is
several runs.

| | 200,000 sessions | About 1,800,000 |
|---|---|---|
| `cycle`, 400 clients: cycles/s | 4,170; 4,310; 4,600 | 4,780 |
| The leader's CPU for each, µs | 797; 778; 814 | 815 |
| A follower's | 495; 469; 504 | 513 |
| 500 resumes/s during 15,000 evict requests in 6 s: p50 and p99, ms | 7.7, 13.3; 7.9, 14.5 | 6.7, 12.2 |
| 2,500 resumes/s during the same | 12.1, 28.4 | |
| The leader killed at 500 resumes/s: longest resume, ms | | 154 |
| `populate`, 128 batches of 32: creates/s, of which four fifths are evicted | 7,050; 7,000; 7,230 | |
| `churn`, 32 batches of 100: creates and deletes/s; p99 of each, s | 1,980; 0.5, 1.5 | |
| Peak memory of a replica, MiB | 530 to 600 | 1,340 to 1,440, with a backup |
| A killed replica restarts, s | | 3.2 |

The larger cell was meant to have 2,000,000 sessions, but `populate` was stopped after 240 s. Its size is estimated from that
rate, and only 40,000 of its sessions were active. A delete writes a tombstone, so `churn` probably measures the store, which had 2 cores.

## Profile

Shares of the leader's samples during `cycle`, on a busy machine. No function has 5% by itself.

| Part | Share |
|---|---|
| Sockets and HTTP framing of the hosts' streams and of Raft | 20% |
| Clients' HTTP requests, a third of the cell's: the Rust client sends two for a resume, because of its [fence](resume-fence.md) | 14% |
| Applying commands | 10 to 12% |
| Hosts' requests, and building pushes | 10% |
| Raft and announcing results | 7% |
| Collection, which is capped at 640 listings a second | 4 to 9% |
| Encoding snapshots and bases | 0 to 4% |

By the protocol, a cycle takes about seven writes to its host's stream and as many reads, one HTTP request and four or five
commands. With 10 to 15 µs for each socket call and its wake-ups, the messages alone would take the 200 µs. Reaching it needs the
hosts' streams to end at the followers, which adds a hop to each resume. A cell of a region needs 500 resumes a second, or
0.4 cores, so that was not built. An idle leader with 800 hosts used 6% of a core, and did not spin.

## Changes

| Change | Gain |
|---|---|
| Labels in one shared slice instead of a `BTreeMap`, whose first entry takes 544 bytes | Peak memory at 200,000 sessions from 650 to 770 MiB down to 530 to 600. On the busy machine, 1,720,000 sessions had taken 2,360 to 2,540 MiB. Earlier measurements had no labels, and hid this. |
| No search for released VMs when a push has changes anyway; boxed futures of rare requests | **None that was measurable.** The profile promised 4%; three runs before it had 735 to 795 µs. |
| The sweep follows the replicas' shares and their takeover | One listing for each session and interval instead of three |
| No collection during a recovery | 99 refused commands in 20 s for one session, now fewer than 10 |

Not built:

- **Sweeping only the sessions that changed.** A late PUT can follow any change by any time, and a restarted replica does not know
  what changed before. It needs a replicated mark for each session.
- **A sorted vector for each host's assignments**, whose trees take 5 to 7%. A collection holds a clone of the state, so a write would copy
  250 entries instead of one node.
- **Fewer worker threads.** On the busy machine they only lowered the process's share of the CPU, so the test said nothing.
