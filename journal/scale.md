# Ten times the fleet

**Problem.** The coordinators had only run with 18 real hosts. The design limit is 8,000 hosts and
2,000,000 sessions. `docs/deploy.md#sizing` has the results; this file has the changes, the mistakes and what
is next. `command-rate.md`, `replica-memory.md` and `deleted-records.md` continue it, and replace its
figures and its open points about replicas.

## Changes

These came from reading the code, before a load generator existed. **None was measured by itself**, and
there is no run of the previous code at these sizes.

| Cost | Change |
|---|---|
| The reporter scanned all VMs after each action of any VM | A set of changed VMs and a schedule of idle deadlines |
| An assignment update scanned the host's VMs | An index by log index |
| A leader's first push to a host carried all of its assignments, and a new leader pushed to every host | An empty push asks for the host's index. A new leader pushes to the 1,024 most recently changed hosts, at once. |
| The lease timers visited every host every 625 ms | A queue of due checks, and an index of new lease generations |
| Placement scanned all hosts for a VM that fits nowhere | 16 least loaded hosts, then an index by free memory. It still scans if disk or the VM platform is what excludes them. |
| The sweep looked up every session before its random start | It walks the keys only, once for each start |
| A snapshot was encoded whole, with indexes and assignments, and decoding copied every name and template | Blocks of 4 MiB; derived data is rebuilt; equal values are shared |
| The state's lock was taken for each entry | For 64 entries |
| A proxied request polled its session every 5 s | It waits for the session's changes |
| A silent leader cost a client 1 s, and a host's report 2.5 s | Hedges after 400 ms and after 150 ms |
| glibc's allocator | mimalloc, as in the simulator. Its effect on memory is unknown. |

Group commit, batched proposals, and shared quorum rounds for reads and leases already existed.

Placement now prefers a session's last host within 25 percentage points of the least loaded one. The
margin is a guess. A stale preference is
harmless, so the state does not track cache contents.

Not done:

- **Pipelined appends.** `openraft` sends one append at a time to a follower unless the network
  overrides `stream_append`. Separate HTTP requests can be reordered, so it needs an ordered stream.
- **Fewer commits in a resume.** Each of the three guards a rule, and no
  shorter path has been shown to be safe. At 800 hosts the three take 37 ms together, with round trips of 2 ms.
- **Merging resumes of one session.** 1,000 clients finish with a p99 of 115 ms without it.
- **Partitioning the group**, although it has less than three times the capacity for the wave.

## Mistakes

**A fixed hedge delay feeds an overload.** With 3,072 closed-loop clients, commits took longer than
150 ms. Reports were sent twice, and the loser's connection was reset.

| `populate` at 8,000 hosts | Connections opened by one load machine | Hosts that turned suspect | Idle sessions created per second |
|---|---|---|---|
| Fixed 150 ms, 3,072 clients | 340,000 to 430,000 since boot, in two runs of about 40 and 90 s | 36 in 70 s | 3,900 |
| At least 4 times the recent latency, 1,600 clients | 4,500 in the first 25 s | 0 in the first 220 s | 4,900 |

The number of clients changed too, so the table does not separate the two causes. The client's 400 ms is
still fixed. It also made a duplicated drain fail with a stale generation; see `promise-check.md`.

**The first wave measured the API.** It read the epoch, evicted and waited with three requests for each
session, 18,000 requests a second. Throughput fell from 23,000 to below 10,000 commands a second while
the open-loop clients opened connections until a replica had no descriptors. No state was lost, but the
request limit does not keep throughput up under such a flood.

**The estimate of 650 bytes for an idle session was low.** Resident memory grew by about 900 bytes for
each, and was 1,893 MiB after a restart and 2,500 to 3,250 MiB under load. The difference includes the
session history, the log, the clone that the last snapshot keeps, and connection buffers. It was not
broken down.

**An invalid run.** The driver script erased the cluster during the `commit` phase at 800 hosts. That
phase was repeated alone.

## Open

- At 8,000 hosts, a killed leader that was restarted after 1 s delayed some resumes by up to 6.8 s,
  about as long as its restart. A replica listens before it has loaded its snapshot, so requests to it
  hang instead of being refused; together with a lost push, a host would wait for two heartbeat
  timeouts. That is a hypothesis. Listening only after the load would test it.
- An empty replica took 97 s to catch up. Chunks of 1 MiB are sent one at a time, and the leader may
  have purged the log behind the snapshot meanwhile. Neither was confirmed.
- During the partition one agent logged a missing parent manifest for a session of the racing clients.
  That fits a session that was deleted and collected while its host could not be told. The checker
  found nothing, but the history was not kept, so the explanation is unverified.

## The next bottleneck

It is the cost of each HTTP exchange, not the log or the state machine. `commit` needs one exchange for
a command and reaches 65,000 to 70,000 a second whether there are 20,000 or 2,000,000 sessions. `cycle`
needs about 1.5, plus forwarding and a listing of the store for each eviction, and reaches 23,000. In a
profile of the leader under `populate`, the machine was 40% idle, the tunnels took 11%, and no function
of the coordinator took more than 2%. With idle cores, the rest is probably queueing in the tunnels and
behind the single append in flight.

In order: one multiplexed stream between a host and a replica for pushes, reports and heartbeats;
pipelined appends; collection that yields to resumes during a wave; then the memory breakdown.

## A hundred times the fleet

80,000 hosts and 20,000,000 sessions would need, by extrapolation, 20 to 30 GiB for each replica, a 5 GiB
snapshot, a minute to restart, 32,000 heartbeats a second, and 200,000 commands a second in a wave. One
group cannot do that.

Partition by cell: about 2,000 hosts and their sessions in each of 40 groups, so that placement, leases
and a session's transitions stay in one state machine and every promise keeps its argument. That needs a
directory from session to cell, a transfer of idle sessions between cells (only a record moves, fenced
by the epoch), and removal of deleted sessions' records. Partitioning by session alone would make a
host's lease and capacity span groups.
