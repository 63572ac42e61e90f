# Where the time goes

The main job is a return to an evicted sandbox while thousands of others are evicted. This is 0cb8704b, unchanged, on stand-in VMs and separate virtual machines.
**Every figure is from a single run.** [`workloads/fleet`](../workloads/fleet/README.md) repeats the runs. A / B is p50 / p99 in ms.

**An idle wave costs a return nothing. A roll raises its p99 to about 19 s, at both sizes, and for two different reasons.** With 40,000 VMs the replicas stall, each with one busy core.
With full-size sandboxes, evictions wait for read-backs and keep their slots. In both, the hosts are idle for over half of the time: they wait.

## The table

No available cluster holds 40,000 guests of 2 GiB, so the *wide* run has the counts and the *deep* run the sizes. [How they are scaled](#how-the-runs-are-scaled).

### Returns

From the scheduled resume to the right digest. *Control* is the resume without the host's *restore*, and *answer* the first request. † marks a p99 of fewer than 1,000 returns.

| | Count | Time | Limit | Control | Restore | Answer |
|---|---|---|---|---|---|---|
| **Wide: all** | 17,584 | **100 / 17,503** | 23 | 24 / 17,367 | 33 / 324 | 19 / 186 |
| Before the roll | 9,852 | 74 / 285 | 23 | 21 / 64 | 28 / 131 | 18 / 175 |
| - in the idle wave's 20 s | 1,374 | 74 / 306 | 23 | 24 / 66 | 27 / 137 | 18 / 164 |
| - own cache | 8,746 | 70 / 228 | 23 | 21 / 63 | 28 / 131 | 17 / 78 |
| - store | 1,106 | 165 / 406 | 51 | 21 / 207 | 28 / 132 | 107 / 290 |
| The roll's 110 s | 7,732 | **309 / 19,610** | 23 | 94 / 19,525 | 45 / 462 | 20 / 197 |
| - its first 40 s | 2,771 | 7,403 / 21,150 | 23 | 7,280 / 20,942 | 61 / 590 | 17 / 180 |
| - own cache | 5,695 | 779 / 20,054 | 23 | 671 / 19,934 | 41 / 404 | 18 / 122 |
| - peer | 39 | 206 / 18,773† | 35 | 58 / 18,666 | 85 / 122 | 16 / 63 |
| - store | 1,998 | 229 / 17,860 | 51 | 29 / 17,584 | 86 / 539 | 72 / 282 |
| **Deep: all** | 1,370 | **282 / 16,034** | 81 | 31 / 14,642 | 59 / 1,120 | 153 / 2,732 |
| Before the roll | 1,103 | 213 / 1,951 | 81 | 30 / 84 | 52 / 384 | 111 / 1,574 |
| - own cache | 678 | 150 / 586† | 81 | 29 / 86 | 48 / 267 | 69 / 337 |
| - store | 424 | 574 / 2,526† | 299 | 30 / 78 | 63 / 473 | 467 / 2,100 |
| The roll's 180 s | 267 | **3,456 / 18,582†** | 81 | 1,768 / 16,591 | 200 / 1,907 | 619 / 3,819 |
| - own cache | 32 | 192 / 15,211† | 81 | 33 / 15,002 | 58 / 308 | 66 / 375 |
| - store | 235 | 4,854 / 18,582† | 299 | 3,240 / 16,591 | 220 / 1,907 | 692 / 3,819 |

A peer served no wide return before the roll, and one deep return, in 340 ms. No return exceeded the timeout of 30 s, and no request failed.
All 1,453,507 digests were right, among them all resident pages of 3,888 small and 16 full-size sandboxes. No crash was seen.

### Waves

Seconds from the start until half, 90% and the last of the affected hosts had finished. The deep roll has only two hosts. The shares are of those hosts' cores, up to the 90%.
*Sending* is the CPU time of the network's tunnel and the store's proxy, *disk* is I/O wait, and *steal* was withheld by the hypervisor.

| | Half | 90% | Last | Limit | Computing | Sending | Disk | Steal | Idle | MB/s in, out |
|---|---|---|---|---|---|---|---|---|---|---|
| Wide: 6,017 idle timeouts in 10 s | 9.7 | 10.4 | 11.4 | 10.2 | 21% | 2% | 0% | 3% | 73% | 1, 0 |
| Wide: 65 hosts with 6,137 VMs are empty | 58 | 65 | 73 | 0.6 | 18% | 5% | 0% | 3% | 73% | 7, 2 |
| - `drained`; shares from 58 s | 66 | 74 | 99 | 3.1 | 20% | 10% | 0% | 5% | 65% | 30, 1 |
| - the other 367 hosts, until 65 s | | | | | 29% | 4% | 0% | 4% | 62% | 3, 1 |
| Deep: 24 idle timeouts in 10 s | 8.4 | 10.5 | 13.1 | 9.7 | 21% | 4% | 1% | 14% | 59% | 97, 8 |
| Deep: 2 hosts with 26 VMs are empty | 22 | | 88 | 1.5 | 9% | 4% | 31% | 5% | 51% | 68, 70 |
| - `drained`; shares from 22 s | Over 175 | | Over 175 | 47 | 7% | 4% | 15% | 5% | 70% | 78, 41 |
| - the other 14 hosts, until 88 s | | | | | 24% | 5% | 2% | 14% | 54% | 124, 23 |

What an idle eviction waited for, from the hosts' logs, as means in ms:

| | Time to `idle` | Limit | Assignment | Freeze, capture | Upload | Pins or read-back | Record |
|---|---|---|---|---|---|---|---|
| Wide wave: fastest 90% | All: 695 / 1,745 | 210 | 68 | 4 | 214 | 1 | 393 |
| Wide wave: slowest 1% | | | 382 | 22 | 447 | 12 | 1,068 |
| Deep wave: fastest 90% | All: 803 / 9,638† | 210 | 96 | 3 | 276 | 128 | 334 |
| Deep: all 1,098 before the roll | 686 / 35,455 | 210 | 74 | 3 | 330 | 2,079 | 239 |
| Deep: in the roll, those that ended | p50 11,670 | 210 | | 3 | 329 | 21,536 | 198 |

A VM of the wide roll spent 91% of its time waiting for its migration or eviction to begin. A typical migration then took 0.9 s. In the deep roll one took 9.7 s.

### How the limits are counted

| Measured on four idle hosts, medians | Round trip | One connection | A host's link | SHA-256 |
|---|---|---|---|---|
| Wide | 1.6 ms | 70 MB/s | 190 MB/s | 1,670 MB/s |
| Deep | 2.9 ms | 77 MB/s | 246 MB/s | 1,430 MB/s |

A link was measured with four connections. One deep host later sent 454 MB/s, so the limits of a roll may be up to twice too long.

- **Own cache:** 7 round trips, 8 ms to create the VM, installing the working set at 700 MB/s, and hashing it. Wide: 11 + 8 + 3 + 1. Deep: 20 + 8 + 36 + 17.
  The 8 ms and the 700 MB/s are [calibrated](../docs/benchmarks.md#calibration) rates of today's stand-in, so the hardware's own limit is lower.
- **Peer:** a round trip and the compressed working set on one connection more.
- **Store:** a first byte (26) more. Wide adds a round trip, since one read holds the session. Deep adds six serial faults of 32 ms, for runs that nothing predicts.
- **Idle wave:** the last timeout, and three serial PUTs of 70 ms: pack, manifest and archived log.
- **Empty:** the VMs' compressed working sets and unsaved pages on the source's link (70 MB; 310 MB), and three waits for the archive.
- **`drained`:** the pins on that link (0.59 GB; 11.6 GB).

## Why the last were last

| The last | Cause |
|---|---|
| Wide returns, in the roll | **Waiting for the coordinators.** The slowest 1% spent 20.7 of 20.9 s in control, on 67 hosts. |
| Wide returns, before it | The store, for 59 of the slowest 99, and slower machines: 11% steal instead of 3%. |
| Wide idle wave | Waiting: a host [defers](../crates/data/host/src/coordinator/link/report_queue.rs) each report of an idle eviction by up to 1 s after a slow commit. The last host also had 43% steal. |
| Wide roll, empty | More work: the last host had 44 VMs without a destination, where the mean was 23, and 24% steal. |
| Wide roll, `drained` | The last host's bulk window was 1 or less for 32 s, at 22% steal, so it scrubbed about 12 MB/s. |
| Deep returns, in the roll | **Waiting for a slot.** The slowest 1% of the run spent 15.3 of 17.4 s in control, and all of them changed hosts. |
| Deep returns, before it | The store, for all of the slowest 12, with 29% steal instead of 10%, and 35 MiB to read instead of 27. Their answers took 2.5 s. |
| Deep idle wave | One read-back of 9.1 s |
| Deep roll, empty | A slower machine: its disk was 96% busy at 41 MB/s. It migrated none of its 13 VMs, and they left after 83 s. The other source was sending 454 MB/s. |
| Deep roll, `drained` | Both hosts scrubbed at a third of their link, with a median bulk window of 2. |

### The wide roll stalls the replicas

3,901 VMs migrated in the first 8 s, while returns took about 0.2 s. By then the destinations had reached their reserve for resumes, at 105 of 119 slots.
For the next 32 s, each of the three replicas used 1.0 to 1.1 of its 8 cores, with an idle disk and no steal to speak of. They applied at most 1,000 entries a second instead of 2,100, and the leader changed three times.
1,501 returns got a 429 and 535 a 503, `no quorum of replicas answered within 5s`. The stall ended as the waiting VMs were evicted.

The likely cause was read in the code, and **not profiled**. A host repeats `Departing` each second for every VM without a destination, about 2,000 here. For each report, `apply` calls
`find_least_loaded_host`, which walks all hosts twice if none is eligible, and `has_capacity_beyond_reserve` walks each host's assignments. That is up to 160 million steps for a second's reports, on one thread of every replica.
The same roll on 16 hosts emptied them in 15 s, with returns of 103 / 410†.

### The deep fleet decays, and the roll collapses it

| Seconds of the deep run | 0 to 130 | 260 to 390 | 520 to 650 | 650 to 780 | Roll: 780 to 840 | 840 to 900 | 900 to 960 |
|---|---|---|---|---|---|---|---|
| Returns from the own cache | 76% | 65% | 55% | 44% | 27% | 8% | 2% |
| Returns that change hosts | 3% | 4% | 7% | 9% | 50% | 81% | 93% |
| Wait for pins or read-back, p90, s | 1.9 | 3.1 | 4.4 | 15 | 45 | 64 | 69 |
| Returns, p50, ms | 201 | 194 | 229 | 340 | 651 | 6,145 | 9,846 |

An evicting VM keeps its slot during its read-back. Once all slots are taken, a return goes to whichever host frees one, downloads its whole sandbox, and later needs another read-back.
The fleet had not recovered when the run ended. The hit rate was still falling before the roll, so **213 / 1,951 is not a steady state**.

Before the roll, a return cost 1.8 GB of installs for a first answer of 28 MB, and 690 MB of downloads, 58% of them the scrub's. The agents used 5.9 CPU seconds for each GiB installed.
375 of the 424 returns from the store were on their previous host. A store fault took 65 ms on average, and later requests of running VMs took 32 / 5,800.

An earlier deep run, at 1.6 times the rate and without a slow disk, collapsed in the same way: 183 / 1,865† before the roll, and a p50 of 8,829 with 14 timeouts among 420 returns during it.
Its hosts were empty after 20 and 22 s, and `drained` after 87 and over 175 s. A mistake in its load, since corrected, let a 3 s idle timeout outlast the return, which evicted up to 128 VMs early.

## More load on the wide fleet

| Returns a second | Count | Time | Control, p50 | Hosts busy | Leader's cores | Log entries a second | Marker GETs a second |
|---|---|---|---|---|---|---|---|
| 70 | 9,852 | 74 / 285 | 21 | 24% | 1.6 | 1,890 | 1,100 |
| 280, for 30 s | 8,385 | 120 / 398 | 26 | 32% | 2.1 | 3,070 | 1,470 |
| 1,120, for 25 s | 27,978 | 240 / 4,724 | 79 | 61% | 2.3 | 5,850 | 5,320, and up to 7,450 |

**The marker breaks first.** Its reads exceeded a prefix's 5,500 a second, and 67 hosts turned `store_unreachable`. The roll's scrub also reached that limit, with 6,830 a second and 4 such hosts.
The last p99 is the load's: one load machine, with 42% steal, fell up to 6.8 s behind. The 26,587 returns that started on time took 230 / 1,611.
The coordinators refused nothing in these steps, and their memory stayed below 1.9 GiB throughout.

## What to speed up

Gains are estimates from the figures above.

| | Change | Gain |
|---|---|---|
| 1 | Make a VM without a destination cost `apply` a constant time, and do not commit its report each second. Profile first. | The wide roll's p99 from 19.6 s to under 1 s; no elections; about 32 s of the roll's 65 |
| 2 | Keep read-backs from holding slots, and pins from filling the cache: scrub ahead of read-backs, and download less to protect an eviction | No deep collapse: p99 from 18.6 s to about 2 s; idle evictions' p99 from 35 s; up to 58% fewer downloads |
| 3 | Cache the live and recently used pages of many sessions. Fetch a return's missing pages together. | 424 ms at p50 for 38% of deep returns; p99 from 1,951 to 586 once under 1% miss |
| 4 | Let a peer serve a session that moves. It served 39 of 1,036 in the wide roll, and 1 of 252 in the deep run. | At most the store's share of a moved return: 0.7 s at p50 in the deep roll |
| 5 | Shrink the bulk window only if that raises the speed | Deep `drained` from over 175 s toward 47; the wide tail of 25 s |
| 6 | Read the marker once for many packs and uploads | Removes the first limit under load |
| 7 | Start a drain's migrations without filling the link, and evict more than two VMs at a time when there is no destination | A deep source is empty after 22 s, for a limit of 1.5 |
| 8 | Shorten a cached return: control takes 21 to 29 ms, the restore 28 to 48, and the deep answer 69 where hashing needs 17 | Up to 47 ms of 70, and 69 of 150 |

The idle wave is within 1.4 times its limit, and needs nothing beyond the second change.

## How the runs are scaled

| | Reference | Wide | Deep |
|---|---|---|---|
| Hosts | 800 with 16 cores | **432** with 1 core. At most 500 machines were available, and 68 had other roles. | 16 with 8 cores |
| VMs; on each host, of its slots | 40,000; 50 of 64 | 40,176; 93 of 119 | 176; 11 of 14, which its 24 GiB of disk limits |
| Sessions | 200,000 | 200,016: 80,352 with data of their own, and 119,664 empty forks that never run | 288 |
| A sandbox's data; working set | 1.7 GiB; 24 MiB | 8 MiB; 1.5 MiB, in as many runs | 1.7 GiB; 24 MiB |
| Cache of a host | 200 GB | 712 MiB, full, 1.2 times the live bytes | 12 GiB, full, about the live bytes |
| Returns a second | 70 | 70 | 1.4, the same for each host |
| Idle wave; roll | 6,000 each | 6,017; 6,137 serving VMs | 24; 26 serving VMs |

Half of the VMs get a request every 6 s, and all write in the background. The store is 34 processes with the reference latencies behind nginx; the marker and the archive each have their own. The data stores were 69% and 81% idle.

- **Easier than the reference.** A small sandbox loads in one read, which flatters the wide store returns and drains. There are no templates, and no returns during an upload. No session has been idle for more than the run's minutes.
  The marker has a prefix's whole rate. The coordinators hold 432 hosts' streams instead of 800.
- **Harder.** Running VMs fill 42% of a wide cache and 60% of a deep one, against 17%, and a deep host has only three spare slots. A deep VM lives for 2 minutes instead of 10. The first minute's reads are anywhere in the sandbox.
  A wide host has 1.9 times the VMs to drain.
- **The machines.** Links are user-space tunnels that use the machines' cores, and processors differ by up to a factor of 2. In the wide cluster the first packet to a peer is delayed after 30 s of silence.
  Links to the stores and the load were kept in use, and those between hosts were not, which may explain wide peer misses. Waves compare clocks that agree within tens of milliseconds.

## The clusters and their questions

| Cluster | Question | Answer | Core-hours |
|---|---|---|---|
| Rehearsal, 16 hosts with 1 core | Do the wide run's commands work, and does one core carry 50 small VMs? | Yes: 84% idle | 5 |
| Deep, at 1.6 times the rate | Which step is furthest from its limit when sandboxes have their full size? | The read-back | 49 |
| Second rehearsal | Does one core carry 93 VMs, so that 432 hosts have the counts of 800? | Yes: 78% idle | 5 |
| Wide | Which shared part delays returns, an idle wave and a roll at the full counts, and which fails first under more load? | The replicas, in a roll; the marker | 173 |
| Deep | Does the roll also collapse the fleet at the reference's rate, with the load corrected? What is the p99 of 1,000 returns before it? | Yes; 1,951 | 80 |

One wrong guess: the wide cluster was sized for the coordinators to limit the setup and the higher rates. They served 1,120 returns a second, and stalled at 70.

The next two clusters repeat the wide and the deep run on the changed code. Does a roll of 6,000 VMs still stall the replicas, and does the marker still limit the load? Does a fleet of full-size sandboxes still decay, and collapse in a roll?
[The table after the changes](where-the-time-goes-after.md) has the answers.
