# Placement while machines fail

## Problem

The promises held through failures, but users waited. Placement knew only slots, the last host and the lease state.

| Case | Before | Cause |
|---|---|---|
| 300 of 800 hosts partitioned (simulated) | cold p99 7.4 to 8.9 s | A silent host gets VMs until `suspect_timeout` |
| One-way partition | 14.3 to 18.5 s | A host that only sends turns suspect after twice that |
| Last host killed (processes) | 8 s | The same |
| Host without the store (processes) | 68 s | It heartbeats, stays least loaded, and fails each restore only after the stall timeouts |

## Roofline

A moved resume costs detection, one commit and one cold resume. A cold resume's floor is 73 ms at p50 and 118 ms at p99.

- A silent host cannot be told from a busy one in less than the scheduling delay of a loaded machine. The design allows 100 ms,
  after 25 ms without an acknowledgement: about 200 / 245 ms in total.
- A host without the store acknowledges, so only the lack of reads shows it. Asking before 150 ms would probe most healthy
  resumes. With the same 100 ms for the answer, that is about 325 / 370 ms.
- A VM that was activated cannot move (P3). A host that fails between its `Restored` report and the first answer, about 30 ms,
  takes that resume with it. At 70 resumes a second and 300 of 800 hosts, that is 0.8 resumes for each failure. No protocol
  removes this: the session is then an active one on a failed host.

## Detecting a failed host

The options without a measurement were rejected by reasoning.

| Option | Verdict |
|---|---|
| A shorter `suspect_timeout` | It needs 20 heartbeats a second from each host, and misses a host without the store |
| A timeout on the restore, and a blind second choice | With 37% of hosts cut, 14% of resumes fail twice and 5% three times, so the p99 has four timeouts. A slow store would move every restore until the resume fails. |
| Restore on two hosts at once | Twice the store's traffic, and a second starting VM in every invariant |
| Each host polls the store | 4,000 GET/s on one key at 8,000 hosts, of the 5,500 that a prefix allows |
| **Probe the host and eight others, and compare** | Chosen. The target has just read from the store, and a general slowdown moves nothing. |

The probe is a request of its own and not a stream message. It is rare, and a refused connection answers it at once.

| Simulated, full size, seed 0, first 10 s of the partition | Cold p99 | Time on the abandoned host, slowest 1% |
|---|---|---|
| Before (whole run) | 7.4 to 8.9 s | |
| Probes after 150 ms | 433 ms | 268 ms |
| And after 25 ms without an acknowledgement | 355 ms | 183 to 265 ms; restores that the failure interrupts remain |

The second run also had a costlier host model, which raised the healthy p50 from 117 to 148 ms.
On real processes the slowest resume took 0.19 s after a kill of the last host, and 0.06 to 0.08 s once a closed stream counted.
With a host without the store it took 0.28 to 0.32 s (three runs each, on a loaded machine).

Health has to be in the log, because placement is computed during replay. It costs one commit for each change.

## Caches

The templates of a host are derived from its VMs. A report of the cache's contents would be more exact, but is replicated
state that changes with every eviction from a cache. The derived set errs only on the safe side with a large cache.

| Option | Result |
|---|---|
| A fixed bonus for a host with the template | Rejected by reasoning: 25 points put the first 16 VMs of a small cluster on one host |
| A bonus relative to the lowest load | By reasoning, it spreads an empty cluster evenly, but 300 empty hosts get every resume, and each then fetches every template |
| **That, and a budget of one rebalancing in eight placements** | Chosen |

`crates/core/lifecycle/tests/machines/placement.rs` compares both rule versions. With 41 templates on 40 hosts, the pairs of
host and template fall to less than a quarter. After 30 empty hosts join 50, 200 placements create at most 60 new pairs, against over 150.

In `hosts-return-empty --reduced`, seeds 0 and 1, with only the choice of host changed (two builds a few commits apart):

| Templates and cache | Choice | Cold p50, ms | Cold p99, ms | Downloaded, GB |
|---|---|---|---|---|
| 20, 200 GB | Before | 199, 214 | 304, 306 | 419, 357 |
| | Now | 144, 177 | 251, 254 | 360, 305 |
| 200, 10 GiB | Before | 169, 212 | 305, 313 | 379, 383 |
| | Now | 161, 180 | 257, 255 | 357, 361 |

The gain in bytes is small in the second case, because a host no longer copies a template that its cache does not admit.
The cost is slower balancing: at 70 resumes a second, nine go to empty hosts by choice.

## What the trace found

The report splits the slowest 1% of resumes into phases. In order of size:

| Phase | Cause | Action |
|---|---|---|
| `restore`, 60 s, eager restores | With the budget spent, 41 sessions queued on their common last host. This design had introduced that. | A cached host is given up at four more restores in flight. No miss remained. |
| `request`, 60 s | A client's old binding names a drained host that has lost power | The connect timeout ends it after 2.5 s (reduced size: 13 misses, then none and at most 2.8 s). `hosts-return-empty` now restarts its hosts at once, to measure placement. |
| `restore`, up to 32 s, after a partition | The returned host's report waited behind a batch on stalled streams | See below |
| `restore`, 10 s | Reads that began without the store hung after it returned | Left: about one in each failure. The host answers probes again, while the simulated store never retransmits and fails those reads only at its stall timeout. |
| `reply`, 2.5 s, lost replies | The activation reached the host only with its next heartbeat | Gone with the streams |
| `reply`, whole partition | A host that can only send reports `Restored`, and never hears of its activation | It now pings first, which costs one round trip and shrinks that window from 100 ms to 5 ms |
| `reply` or `answer`, the whole fault | The host fails just after the activation | Left; see the roofline |
| `request`, the whole partition | A return to a VM that is uploading on a partitioned host | Left: the host must apply the new epoch (R25) |
| `request`, 1.8 to 2.4 s after all replicas restart | A starting replica answers 503, and `Retry-After` is at least 1 s, plus jitter | Left |

A wrong guess: I blamed the third row on the growing hedge delay, and restarted the batch when heartbeats resumed. A test of that
passed without the change, and so did the scenario once connects had a timeout (0.40 to 0.49 s against 0.38 to 0.47 s on four reduced
seeds). The change was dropped.

A p99 over a whole run hides a short failure: `host-faults` had 10 s outliers in four intervals while its p99 was 0.41 s.
So the bounds apply to each interval.

## Bounds

The files assert the targets where they are met: 0.5 s for each interval of a host fault, and 1.5 s after a leader failure or lost replies.
The worst case, hosts without the store, takes 0.43 to 0.48 s against a roofline of 0.37 s. The scaled model's healthy p50 is 130 to 150 ms, not 73.

| Bound above the target, or raised | Cause |
|---|---|
| `coordinator-faults`: 2.6 s after all replicas return | Start and election take 0.55 s, which is the roofline. A client that asks just before their end waits up to 1.5 s. |
| `combined`: 0.55 s in a host fault, and one missed cold resume | It measures up to 0.49 s, 5 s into a drain and an idle wave. One run of seven missed a resume that began just before the partition. Its 60 s spanned six outages, so recovery times now leave misses to their own bound. |
| `heartbeat-partition-store-eager`: p99 of 41 to 44 s | An eager restore installs everything: 8 to 11 s at p50 with the measured install rate. The tail is in the restore itself, in every interval; [an uncached template causes it](unexplained-runs.md#the-tail-of-eager-restores). |
| `heartbeat-partition-store`: 147 to 178 blocked requests, from at most 61 missed | Inferred: VMs depend on the store for longer, with a limited background load and templates read on demand |
| Past the lease: about 550 more missed resumes; past the lost timeout, about 2,000 | Inferred: the load now counts returns to unreachable sessions as resumes. Missed resumes and requests together are within their earlier range. |

## One score in the proposer

Choosing the host during replay made every change of policy a rules version. A restore remembered hosts in four fields and had two counters,
`choose_next_host` had ten outcomes, and a host's one health value needed a second, masked fault. Each fix of a retry's order added a case.

| Option | Verdict |
|---|---|
| The command names one host | Rejected by reasoning: the proposer's state lacks the commands in flight, so a burst queues on one host, and a full one fails the request |
| **The command carries four hosts with a bias each, and "the least loaded untried host"; `apply` adds the current load** | Chosen. 300 creates that are ranked in one state give each of 100 hosts three. |

The tiers replace the ten outcomes, and the rollback's retry host is gone: a restored rollback now waits for the verdict on its snapshot
instead of being abandoned. The former rules remain under `legacy/`, for the logs of released versions only. A restore that is interrupted by
a host's restart, drain or silence is replaced inside `apply`, without a ranking, on the least loaded untried host.

A host's new lease is archived some 100 ms after its registration, or never during a store outage, and a VM there waits for that. An empty host
is also the least loaded, so it would get every resume. The proposer knows the archived index and `apply` does not, so this is a term of the score.
The unnamed candidate can still resolve to such a host in a burst that fills the named ones.

### A slower reduced roll

`fleet-roll --reduced` became bimodal with this change: on 3 of 16 seeds the cold p50 is 0.48 to 0.65 s in the wave, against at most 0.24 s on the same seeds before.
My first guesses were wrong: no host had a lease penalty, and both builds spread their VMs alike. Restores slow down on all hosts within a second of the drain.
With the drain at 50 s instead of 10 s, twelve seeds give a cold p90 of 0.19 to 0.32 s, against 0.21 to 0.33 s before. I then inferred a baseline that was measured on a full store, which was wrong too.

A trace of the bulk window showed a draining host with a size of 128 and 50 reads in flight. The window had grown while the store was fast, and the host then read
one range at a time without a second's pause. So it never restarted, and a round of 128 reads never ended. Placement only decides which hosts have such a trickle.
The size now falls to twice the reads that were in flight in the last second.

## Keeping a session's cache

The budget for rebalancing also gave up caches with a session's own data. After an undrain 58 of 104 returns moved to the empty host, and took 736 ms instead of 139 (16 machines, one run).
It now applies only to templates. The last host still loses when it is full, unhealthy, or has four more restores in flight. Its own gain was not measured.

**Cost:** an empty host fills only with creates, migrations and the returns that their last host cannot take, so slots are used less evenly.
A session whose cache has long been evicted stays too, since no coordinator knows the caches.
