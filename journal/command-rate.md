# The command rate of one Raft group

**Problem.** The targets are 100,000 commands a second, five times etcd, and three times a wave of 60,000
evictions with 700 resumes a second. The group had 60,000, 4.7 times, and about one wave. **None of the three
is met**; the group now sustains two waves. `docs/deploy.md#sizing` has the machines and the final figures.

## Roofline of a command

| Resource | For one `commit` request | Limit |
|---|---|---|
| Bytes | About 60 in the log, 120 to followers, 1,000 of HTTP | 1 Gbit/s for each replica at 375,000/s |
| Syncs | One, of 1.5 to 3.6 ms, shared by a batch of up to 4,096 | Over 1,000,000/s |
| Round trips | Client 1, forward and commit notice 1, append 1, of 2.2 ms | 4.4 ms at the leader and 6.6 ms at a follower, plus the sync. Measured p50 with four clients: 6.5 to 7.1 ms. |
| The one applier | 5 to 6.5 µs for a checkpoint, 12 to 18 µs for a transition | 150,000/s, or 55,000 to 80,000 transitions/s |
| HTTP alone | `GET /healthz` from a C client reaches 257,000/s on three replicas, at 33 µs of the process and 16 µs of the tunnel | 257,000/s |
| CPU | About 250 µs of a replica's machine for each request that it serves, and its share of the others' entries | 66,000/s |

The last row binds. Eight busy loops on one of these machines run only about six times as fast as one, and every
saturated run showed 4.7 to 5.4 busy cores. So 100,000/s needs 165 µs, or faster machines. The profile is
flat: 69% is under hyper's dispatcher, of which the handler is a third; futexes take 10%, the allocator 9%,
and the Raft core and replication 3%.

A resume's control part is two commits and two exchanges with the host: about 20 ms here. A wave is
180,000 reports, so three of them are 54,000 transitions a second, which is the applier's limit even on an
otherwise idle machine.

## Changes

`commit` with 2,048 and 3,600 clients, on 80 hosts, in the order B, A, start, B. The machines' speed drifted
by 15% within minutes, so only such neighbours compare.

| Build | Commands/s | p50 with four clients, ms |
|---|---|---|
| Start | 60,400; 68,300 | 9.2 |
| A: pipelined appends, encoded records | 57,100; 58,800 | 10.6 |
| B: A with the four changes below, and host streams | 64,000 and 73,000; 75,600 and 86,500 | 6.5 and 7.1 |

- `parking_lot` hands its lock to sleeping readers, so the applier waited for their threads after every 64
  entries. With the standard lock it waits 1 to 4% of the time.
- A proposer on a follower woke up to three times, each time through every middleware layer.
- Five layers, each of which clones those below it, became two.
- Every poll of a timeout took a global lock.

The final build and the start, alternated later in the same way: 69,000 and 73,000 against 61,000 and 67,000
with 2,048 clients, and 87,500 and 80,700 against 67,900 and 77,100 with 3,600. That is 5 to 29% more. At 8,000
hosts the final build's 55,000 is within the start's 45,000 to 61,000.

These four were not measured one by one. **Pipelining gained no throughput**, at 8,000 hosts either (53,000/s
before and after, alternated): batches already hid the round trip. In the simulator it removes the wait for
the previous append, and the stream's end is what detects a dead leader. Forwards and snapshots stay
unary; forwards are about 200 a second.

**Splitting the applier gained nothing that could be measured.** Timers showed the leader's applier busy for
85 to 90% of the time, half of it waking proposers, beside a machine that looked half idle. With the two
halves on separate threads `cycle` went from 21,300 to 22,100 commands/s, on another leader. The machine was
not half idle; see above. The split stays, because faster machines reach the applier's limit first.

Collections are limited to 640 a second on each replica. Listing took 2% of the leader before.

Not built: one log entry for the reports of many hosts. The Raft core and replication are 3% of the leader,
and each host's task must still wake. Hosts defer their reports instead; see `host-streams.md`.

## The wave

| Multiple | Resume p50, p99, ms | Idle timeout to `idle`, p99, s |
|---|---|---|
| 1, as evict requests, before | 43, 474 | 0.5 |
| 1, as idle timeouts in bursts of three times the rate | 24 to 41, 277 to 375 | 2.1 to 2.5 |
| 1, evenly spread | 27 to 30, 85 to 116 | 2.2 |
| 2 | 43, 413 | 2.5 |
| 3, before hosts deferred reports | Two replicas stopped | |
| 3, with deferral | 190, 13,800 | 9.4 |
| 3, final | No figure: the run had not restored its population when it was ended, 78 s after its start. Leader at 3,187 MiB. | |

**The bursts were the generator's.** A timeout is whole seconds, and deadlines rose in the order of the
requests that set them. Snapshots and the network were suspected first.

**Replicas stopped at the limit on open files.** Late heartbeats were forwarded on a connection each, and
the next log segment could not be opened. Forwarding is now bounded, a server keeps a reserve of
descriptors, and a replica postpones a segment or snapshot that it cannot open.

One group thus has twice the wave, not three times. The cells of `scale.md` were not built. Cheaper steps
come first: reports through followers, whose machines use 2 to 3 cores while the leader's is full, and raw
frames instead of HTTP bodies on the hosts' streams.

## Overload

Three times the capacity of `cycle`, open-loop, leaves 47% of the throughput, and 5% of the requests fail
instead of getting 429. A resume gives up its permit after its first commit, which is right when it waits
for a host. When the replica is the bottleneck, 5,000 waiters on each replica then compete for it.
Admission that follows the commit latency was not built. No host turned suspect.

## Elections

| Option | Stall after a kill | Verdict |
|---|---|---|
| Timeout of 525 to 700 ms | The same | Stays for a silent leader |
| Half the timeouts | 260 to 350 ms | Not built: probes of a loaded cluster took 180 to 500 ms, and idle traffic would double |
| **Both followers find the leader's port closed** | Below 100 ms in 50 simulated seeds | Chosen |

At 800 hosts a kill now costs 0.19 s under `commit` and 0.31 s in the wave. One run had 1.8 s: the successor was
elected so soon that the driver script took it for the leader, and killed it too.

Under `commit` on 8,000 hosts the longest request fell from 758 to 460 ms with it. The final build has 4.7 s there,
and in the wave the longest resume is 2.4 s whether the leader is killed or paused (3.8 s before), so the election
is no longer the cause. The cause is not established. Every host resends its reports and a heartbeat to the new
leader at once, with a third of the CPU gone, and a 429 costs a client 1 to 3 s.
