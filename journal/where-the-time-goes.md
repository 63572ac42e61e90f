# Where the time goes

The main job is a return to an evicted sandbox while thousands of others are evicted. This is 0cb8704b, unchanged, on stand-in VMs and separate machines.
**Every figure is from a single run.** [`workloads/fleet`](../workloads/fleet/README.md) repeats the runs. Times are p50 / p99 in ms unless stated.

## The clusters and their questions

| Cluster | Question |
|---|---|
| Rehearsal: 16 hosts with 1 core, 28 cores in all | Do the wide run's commands work, does one core carry a host with 50 small VMs, and what do the coordinators and stores need for each host? |
| Deep: 16 hosts with 8 cores, 216 in all | Which step of a return, an idle wave and a roll is furthest from its limit when sandboxes have their full size? |
| Wide: 800 hosts with 1 core, 970 in all; not run yet | Which shared part delays returns, an idle wave and a roll at the full counts, and which fails first under more load? |

The rehearsal's hosts were 84% idle, and its 351 returns took 74 / 352.

## Deep: 16 hosts, sandboxes of 2 GiB

Each host has 11 VMs in 14 slots, 18 sessions, and a full cache of 12 GiB, which is about their live bytes. Returns come at 1.6 times the reference's rate for each host.

| Returns | Count | Time | Limit | Control, p50 | Restore, p50 | Answer, p50 |
|---|---|---|---|---|---|---|
| All | 1,179 | 423 / a miss (14 over 30 s) | | 33 | 67 | 195 |
| Before the roll | 759 | 183 / 1,865 | 73 | 26 | 46 | 95 |
| Of those, own cache | 502 | 139 / 659 | 73 | 26 | 43 | 66 |
| Of those, store | 253 | 557 / 2,191 | 291 | 25 | 54 | 455 |
| During the roll | 420 | 8,829 / a miss | | 7,113 | 185 | 616 |

The own cache's limit is 7 round trips (13), creating the VM (8), installing 25 MB at 700 MB/s (36) and hashing it (16). The store's adds a first byte (26) and six serial faults (32 each).

| Hosts finish, s | Half | 90% | Last | Limit | Computing | Sending | Disk | Steal | Idle |
|---|---|---|---|---|---|---|---|---|---|
| Idle wave of 24 | 6.5 | 11.9 | 18.1 | 9.0 | 25% | 5% | 3% | 9% | 58% |
| Roll of 2 hosts: empty | 20 | | 22 | 0.9 | 21% | 9% | 1% | 13% | 56% |
| The same: `drained` | 87 | | Over 175 | 33 | 5% | 3% | 0% | 3% | 89% |

The roll collapses the fleet: evictions wait for read-backs, their VMs keep their slots, and returns wait for a slot on any host. All 8,754 digests were right.
