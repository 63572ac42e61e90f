# Returns after a power loss and during a partition

A / B is p50 / p99 in ms, of single runs on 16 hosts.

## The leader and two hosts lose power

0cb8704b took 283 / 5,704, and 549 / 3,988 in a second run. The floor is an election of 525 to 700 ms and a cold return. In the second run the slowest returns were all on one host, which was 6% idle.

**Cause.** A rebooted host is empty, and is the last host of about 45 sessions that roll back within seconds. Each rollback reads and verifies its whole snapshot. A restore in flight counted as 1/32 of a host's slots,
so a host with 50 fewer VMs won until it had up to 25 of them.

**Change.** The proposer adds half of a host's slots for each restore beyond four more than the least busy candidate has. It changes no transition, so it needs no rules version, but it misses the commands in flight.
A drain's sessions are exempt. Of 45 starts in a busy fleet, the empty host now gets at most 8 instead of 18 (`restores_do_not_queue_on_an_empty_host_of_a_busy_fleet`).

**Its effect on latency is unmeasured.** The simulator charges no CPU for hashes or VM processes, and met the target of 1,500 before the change: 123 / 505 with 12 VMs on each host, and 315 / 1,355 with 50 on each of 8.

**Unchanged.** A return to a VM that was being evicted waits for its host's restart, 14 s in one run, since only that host can show whether the last writes are lost.
The five requests that hung were open on the load's own connections, which have no keepalive, and a host without power sends no reset. The Rust client probes its connections every 5 s, and ends a request once the session has left the host.

## Six hosts are cut off from the coordinators for 90 s

0cb8704b took 325 / 2,921, and 576 / 2,640 in a second run. Nothing was changed for this case, and **the target of twice the steady p99 is missed**.

| Returns | What limits them |
|---|---|
| To an idle session of a cut-off host, 3 in 8 | They are cold: such a host takes no VM, and is no peer. The fleet's p99 is thus a cold return's, 880 ms in the simulator with 50 VMs on each of 8 hosts, against a steady 228. |
| Any, once the other hosts are full | 10 hosts have 640 slots. They need up to 576 for working VMs, and 84 for those unused for less than `--pressure-idle-time`. A return then waits for an early eviction. |
| To a VM that was `evicting` at the cut | They get 503 until it heals: 0 to 2 in each simulated run, and 4 on real hosts. |

The wait for a slot is the length of an eviction. It was 1.7 s of the slowest returns on 0cb8704b. On ef3a7ff7, whose evictions waited 31 s for read-backs, it was 14 s, and returns took 898 / 16,408.
A simulated fleet whose idle timeout is below `--pressure-idle-time` can evict nothing early, and took 184 / 9,497.

**Safety forbids serving the `evicting` VMs from the coordinators alone.**

| Option, rejected by reading | Reason |
|---|---|
| Restore the saved snapshot elsewhere | It lacks the last writes. The host may also not have received the eviction, and then serves under its lease for 120 s: two VMs for one session. |
| The same, once the final snapshot is recorded | The VM may hold the only good copy of an inherited page until its pins or read-back are reported (R30). |
| The host resumes its VM by itself | It cannot know whether its last report was committed, and the session has since resumed elsewhere. |

What would be safe is to carry the committed assignment to the host on another path, through a client or another host. That is a new protocol, and it helps only in a partition that spares those paths.
So is the smaller step of naming a suspect host as a peer, which would cost each return to a dead one a hedge delay. Neither was built.
