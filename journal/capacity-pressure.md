# Eviction under capacity pressure

**Problem.** A zone's loss at 78% of the slots leaves fewer slots than sessions with a VM. In a run on real processes, 6 of 14 affected users
still got `no_capacity` after 450 s. Most VMs of a fleet only wait for their idle timeout of five minutes, so the capacity exists.

## Options

Only the chosen design was built; the others were rejected by reading.

| Option | Result |
|---|---|
| A host shortens its idle timeout as it fills up | Needs no message, but evicts on a full host of a fleet that has room, and cannot free one host for a large or pinned request. |
| The leader always keeps a share free | A cluster that is sized exactly would evict with nobody waiting. |
| The time of last use in the log | One command for each request. |
| Force the eviction | The list of idle VMs is old by the time of the commit, so a VM in use could be frozen. |
| **The replica that holds the request asks 64 random hosts, and commits idle evictions with a shorter threshold** | Chosen. The host decides in the step that closes admission, as for any idle eviction (R5), so no safety rule is new. |

- The queue is in each replica's memory. A hedged request waits in several, and they see each other's evictions in the state. Requests
  on different replicas can count on the same eviction; the loser queues again with its old position.
- A request is refused as soon as a round finds nothing to evict. Holding it longer gains nothing, because the client repeats it, and a
  request that fits no host would wait a minute for its error.
- A VM in use is never evicted. Time slices would serve the waiting user at the cost of one who is working. So the run above, in which every user
  writes each second, still lacks capacity; real users wait between turns (p50 86 s).
- The threshold of 15 s is 2.5 times the gap between a working agent's requests. The reserve of 2% is ten seconds of returns in a
  full cell. Both are judgements, not measurements.
- A new request does not queue behind older ones; it takes a free slot if there is one. The reserve makes that harmless in a large fleet, and
  in a small one the window is 50 ms.

## A third of the hosts lost

Simulated: the fleet of `coordinator-faults` at its reduced size (32 hosts, 1,600 VMs), with 11 hosts losing power for good, and 2.8 returns a second
for 240 s. The table has the cold resumes of sessions that were not on those hosts.

| Build | Seeds | Missed | p90 | p99 |
|---|---|---|---|---|
| No early eviction | 0 | 60 of 567 | Missed | Missed |
| Early eviction, while evictions read their pages back | 0 | 0 of 555 | 29 s | 54 s |
| Early eviction, with pins instead of read-backs | 0, 1, 2 | 0 of 1,582 | 0.22 s | 0.27 to 0.34 s |

The reserve works only while an eviction is faster than the returns that use it up. With read-backs, 899 evictions were in progress at once and 481
requests queued; with pins, at most 89 and 8. Pins without early eviction were not run. An early eviction uploads at the priority of an idle one, which may be too low on a congested store.

## Tests

Half of the `swarm` seeds with more than two sessions for each host and no forks have fewer slots than sessions. Of 500 seeds, 28 evicted early and 61
admitted a queued request, and all passed. `orderings/pressure.rs` checks the order of eviction, the reserve, and that an oversized request evicts nothing.
