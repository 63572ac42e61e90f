# Overload of a cell

**Problem.** The [request limits](admission.md) allow 4,096 resumes in commit and 8,192 waiting on each replica. That is
right for a burst or an election, but it is seconds of work. Under a lasting overload the limits on connections were
reached first, so clients got closed connections and no 429.

## Options

| Option | Result |
|---|---|
| Lower limits | A burst of 6,000 evict requests, or one second without a leader, would get 429 and wait 1 to 3 s. Not built. |
| Refuse while the commit latency is high | An election or a stalled disk looks the same, and a refusal then only delays the recovery. Not built. |
| Refuse while the runtime's timers lag | It measures the CPU directly, but only the leader's matters, and the simulator cannot show it. Not built. |
| A queue with a short timeout before the commit | Its wait adds to every refusal, and it needs the same distinction between a burst and an overload. Not built. |
| **Count open commands, and limit them only while the backlog stands although commands commit** | Chosen. |

The limit of 128 for each kind and replica follows from Little's law: 384 open commands carry 15,000 a second at 25 ms.
A cell whose commits take a whole second is therefore limited to 384 resumes a second, although batching could carry more.

Resumes, creates, and evictions with deletes are counted apart. With one count and a higher limit for evictions, a wave
of evict requests would have held the count above the resumes' limit.

## Measured

Three replicas, the store, 800 synthetic hosts and the clients shared 8 of 32 cores with other work, at a load average
of 105 to 116. `load cycle` carried 1,390 resumes a second. `load overload` then offered 6,000 a second for 10 s, each
followed by an eviction with retries. One run of each build.

| | Before | After |
|---|---|---|
| Served | 26,860 in 32 s; p50 6.7 s, p99 17 s | 12,470; p50 1.0 s, p99 1.8 s |
| 429 | 511, after a p50 of 4.7 s | 47,530; p50 27 ms, p99 179 ms |
| Closed connections and other failures | 21,968 | 0 |
| Not sent, with 15,000 open | 10,661 | 0 |
| Reads of `/metrics` within 1 s | 0 of 5 | 10 of 10; no host was suspect |

During the 10 s, 90% of the capacity was served. The last eviction ended after 15 s, because evictions are refused too
and then wait for their `Retry-After`; over that time it is 59%.

### A wrong guess: that the commit is the first queue

That run used the operator token. With tenants' keys, 20,000 resumes a second on a quiet machine with a capacity of 4,200 collapsed
again, with 59,594 failures. A key is checked by a quorum read before the command is proposed, so requests queued there without
counting. A resume now counts during that check too. On the busy machine, with 20 tenants and 6,000 resumes a second for 8 s:

| | Before | After |
|---|---|---|
| Capacity by `load cycle`, which follows the machine's load | 540/s | 760/s |
| Served until the last eviction ended | 360/s; p99 25 s | 680/s, or 89%; p99 1.5 s |
| 429 | 11,839; p50 8.2 s | 40,229; p50 75 ms, p99 487 ms |
| Failed resumes; not sent | 1,252; 21,330 | 0; 0 |

The run on the quiet machine was not repeated. Creates and evictions with keys are still counted only after the check.

### Open: an overloaded router

Behind one router with 20,000 open files and a capacity of 2,170 cycles a second, 6,500 offered resumes a second gave 6,758 closed
connections and 61 refusals. That run predates the fix above. Probably the queue is in the router, which has only a fixed limit, and its 8,000
clients exceed the 5,000 connections that it keeps.

## Batches

A batch runs the single route's handler for each item, instead of committing one command for all. One command would save
the entries, which are 2% of the leader's work, but would need its own placement, quotas, waits and replay rules.

Items first went through the same refusal as single requests, on paper. A refused item ends at once, so a batch of 1,000
would have spent all of its items within milliseconds, and done about 100 for each second of backoff. Items now wait
for one of 64 permits, which is below the length of a backlog.
