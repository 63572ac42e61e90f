# Host streams, and two commits in a resume

**Problem.** Heartbeats, reports and pushes were separate HTTP exchanges. A failed push waited for the next
heartbeat, three of five pushes repeated a report's reply, and a new leader had to connect to every host: a leader
kill stalled resumes for 2.5 to 6.8 s at 8,000 hosts. A resume had three commits, the last only to learn that the
host had applied the epoch.

## Roofline

The control part of a cold resume on the leader is six one-way trips (request, assignment, report, activation,
acknowledgement, reply) and two commits of one round trip and one sync each: 5 round trips and 2 syncs. With 0.5 ms
and 1 ms that is **4.5 ms**, and 6.0 ms with the third commit. A host that has heard nothing for 5 ms pings before it
reports a restore, which adds a round trip. In a simulated create with those latencies, the restore and the start of
the VM took 4.8 ms of 9.0 ms, which leaves 4.2 ms. That is one sample, without the ping.

## The transport

| Option | For | Against |
|---|---|---|
| **Two open bodies of one HTTP/1.1 request** | Reuses listeners, TLS, tokens and shutdown. Messages follow the head without a round trip. | hyper keeps 16 KB for each, and a message passes through two tasks |
| An upgrade to raw frames | Would save those 16 KB and the task switch | A round trip to open; outside the server's shutdown and timeouts |
| HTTP/2 | Flow control for each request | More state for each connection, and the same TCP head-of-line blocking |

Only the first was built. The upgrade is the next step if a replica's memory or a message's CPU time must fall.

The simulator carries each message as a TCP packet. Faults that select one kind of a host's messages still lose, delay
and duplicate single messages, which TCP cannot. That is deliberate: a host changes streams, so the rules must not rest
on order, and every planted bug and ordering test kept its meaning.

## Where a host attaches

Counted for 8,000 hosts; only the last row was built.

| Option | After a leader kill | After a leader pause | Heartbeats |
|---|---|---|---|
| One stream, to the leader | 8,000 connections and TLS handshakes at once | An idle host notices at its next heartbeat, after up to 2.5 s. Noticing within 250 ms costs 32,000 keepalives a second. | Direct |
| One stream, to any replica | 2,700 connections | The same for a third of the hosts | Two thirds are forwarded, and two thirds of the pushes wait until a follower learns the commit |
| **One to each replica, used on the leader** | None to the survivors | The new leader announces itself | Direct, and 800 pings a second for each follower |

The price is 8,000 sockets on every replica, with 27 KB of live memory each and about 44 KB resident. It also makes R25
simple: the host tells all replicas, so the one that holds the request needs no other.

Reports through followers would move about half of the hosts' messages off the leader. Deferral, below, removes more.

## The binding is still logged, later

A resume of an active session must succeed while its host is cut off, also after every replica has restarted. Memory
cannot promise that. So `Serving` stays a report, but it joins the host's next batch or waits 1 s. No transition changed,
so old entries replay alike. A lone resume therefore still causes a third entry, a second after its answer.

## Measurements

One virtual machine with 8 cores ran three replicas, a store, the synthetic hosts and the clients, so it was saturated in
`cycle` and in the idle wave. `docs/deploy.md#sizing` has figures from separate machines. Each cell lists three runs, made
alternately with the other column's.

8,000 hosts and 32,000 sessions. **The second column also has pipelined appends, the faster election after an exit and
another allocator, so it is not the gain of the streams alone.** The old hosts shared connections, which hid their memory.

| | 3d6628c | With streams, about dc62ec2 |
|---|---|---|
| Resume of a single client, p50, ms | 11.5, 6.9, 7.4 | 3.8, 4.3, 5.5 |
| `cycle`, resumes a second | 2,348; 2,910; 3,437 | 4,331; 3,666; 4,174 |
| Idle cores of the leader | 1.06, 0.82, 1.09 | 0.48, 0.42, 0.55 |
| Leader killed at 700 resumes a second: longest resume, s | 1.08, 1.17, 0.92 | 0.40, 0.47, 0.38 |
| Leader paused: longest resume, s | 1.35, 1.33, 3.52 | 0.79, 0.85, 1.05 |
| Connections opened during that run, in thousands | 15.7, 14.8, 17.0 | 5.4, 4.1, 8.1 |
| Resident memory of the leader, MiB | 304, 277, 282 | 560, 547, 606 |

No request failed. One of two earlier kills, before deferral, stalled for 3.6 s and opened 53,000 connections. Its cause
was not established; the machine has no spare core with which to work off a backlog.

### Deferring reports

An idle eviction took three commands and six messages, and nobody waits for any of them. A host now holds them back for
64 times the queueing of its last commit, up to 1 s. A fixed delay would have added 2 s to every idle eviction.

The same replicas, with hosts that defer or do not: 4,000 hosts, 60,000 idle timeouts in 10 s, and 400 resumes a second.

| | Without | With |
|---|---|---|
| Commands a second | 14,200; 12,600; 14,800 | 5,400; 5,800; 5,100 |
| Resume p50, ms | 48; 1,243; 454 | 13, 12, 24 |
| Resume p99, ms | 986; 2,302; 989 | 235, 125, 245 |
| Idle timeout to `idle`, p99, s | 1.1, 2.6, 1.2 | 2.2, 2.1, 2.2 |
| `cycle`, resumes a second | 4,635; 3,072; 3,320 | 4,038; 4,180; 2,980 |

`cycle` evicts by request, so only `Destroyed` can wait, and the runs show no gain. Synthetic uploads take no time, and each
of these hosts had twice the evictions of the design wave; both make batches larger than those of a real fleet.

## Mistakes

| Seen | Cause | Change |
|---|---|---|
| 114,000 refused connections in one leader kill, and a stall of 5.4 s | Every host retried the dead replica after 200 ms, and then each second | The first retry comes after a heartbeat interval; a request still opens a stream at once |
| An idle follower used 0.30 cores, and the leader 0.85 | 3,200 heartbeats a second kept a quorum round in flight at all times, as before the streams | At most 128 rounds in an interval: 0.12 and 0.57 cores |
| 66 KB resident for each stream | An empty `FuturesUnordered` holds the space of one future, here twice 9 KB | Boxed: 44 KB |
| `not_settled` in 3 of 4,000 `swarm` seeds | Each checkpoint's report replaced the deferred `Serving`, whose delay then began again | Its own queue entry |
| A resume on a replica that did not hear its host took 1.0 to 1.26 s (simulated) | It waited for the logged binding | It asks its peers: 0.25 to 0.45 s |
| `cached_data_leaked` in 1 of 3,000 seeds | Apparently a random replica for each query, which can be a dead one every time | Rotation |
| Two replicas ran out of descriptors in a wave of three times the design size | Each forwarded heartbeat and each binding query held a connection | Batches beyond 16 open requests |

The guess that the streams would raise the rate of `cycle` 1.6 times by themselves was wrong: the first version reached 2,440
resumes a second against 2,358, in one run each. The leader's profile is flat, a third of it is in the kernel, and its largest
entries are thread switches. A frame costs about as many wakeups as a request did, so only fewer messages help.

## A host that was lost after its partition has ended

`swarm` seed 43221845 of 980af5e fails with `unexplained_expiry`, by 41 ms. The host's clock is so slow that its
heartbeats are 3.7 s apart. Its one-way partition ends at 45.4 s. A stalled expiry commits at 47.41 s, and the host's
reports reach the leader from then on. Its next heartbeat goes to a follower at 47.46 s, on a stream that replaces a
stalled one, and has no result by 50.17 s, when the leader declares it lost. We logged the host's side only. It is not
known whether the new stream, or the follower's batch of forwarded heartbeats, held it. The monitor also does not count
the two seconds for which the injected stall outlasts its fault, but that does not explain the missing reply.
Neither guess was right: see `bugs/heartbeat-waits-behind-lost-request.md`.
