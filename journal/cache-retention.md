# Which files a full cache keeps

## Problem

A session's own cache, or a peer's, makes a changing return two to three times as fast as the store. With 3,300 sessions of 0.7 GB for each host and a cache of 200 GB, most sessions
are in no cache. The cache evicted the least recently used file, which treats a pack that no period has touched like the working set. Serving a peer also
made a session's files the newest just when the session left the host.

## Options

`sandplane sim --scenario workloads/resume/full-caches.toml --seed 0`, simulated: 48 sessions of about 430 MiB on 4 hosts with 1.5 GB of cache each, and about 730 changing returns.
A quarter of them is forced to another host. One seed, so differences of a few ms mean nothing. Times are p50 / p99 in ms.

| Policy | All returns | Own host: count; time | Peer alone: count; time | Other host with store reads: count; time | Store reads, GB |
|---|---|---|---|---|---|
| Least recently used | 177 / 328 | 497; 174 / 328 | 37; 64 / 119 | 196; 200 / 378 | 274 |
| And superseded sessions first | 177 / 333 | 498; 170 / 339 | 38; 65 / 118 | 195; 204 / 355 | 270 |
| **And predicted packs at eight times the age** | **128 / 311** | 494; 102 / 310 | 51; 64 / 102 | 186; 184 / 330 | 259 |

The last is the policy. Superseded sessions gained nothing measurable by themselves here, where the caches turn over in about a minute, hardly slower than a host learns of the move.
The rule is kept by reasoning: in a cache that lasts for hours, each move otherwise leaves a copy that no restore reads. They are not removed, because they can still repair a pack (R30).

An age factor needs no split of the capacity between the two kinds, which would have to account for pins and templates too. Other factors were not tried.

## Why a fifth of the main job's returns read the store

A log line for each restore, uncached fault, peer miss and evicted file, on stand-in processes with a quarter of `main-job.toml`'s sizes and a starved CPU, explained all 64 such returns of 369. None was a first resume, a
template or an erased cache. 11 had left a draining host, and either exceeded the peer's hedge delay or met gaps in its cache. The other 53 returned to their own host, which lacked up to 16 of their about 38 packs.

- A session grows to 1.86 times its live bytes in about 70 s, because compaction starts at 1.9. Eight then fill a cache.
- A host that has ended its drain stays empty, because sessions return to their last host. So seven caches hold 64 sessions, 9 to 11 each.
- Pins took 75% of a full cache, so the files that left were the unpinned ones, among them the newest. Replaced packs stayed while they were pinned.
- The scrub kept pins at half of the cache whether or not space was needed, and so read most sessions in each cycle.

The published run of 100 s understated this. In the simulator, whose manifests are too large and whose setup gives one host 28 sessions, 690 of 1,079 returns of the whole 4 minutes read the store.

| Simulated, seed 0, each row with those above | Returns from the store | Their p50, ms | Downloaded, GB | Uploaded, GB |
|---|---|---|---|---|
| Before | 690 | 427 | 208 | 27.4 |
| Scrub in the order of eviction, replaced packs first, and spare packs | 629 | 312 | 185 | 27.4 |
| A drained host's sessions go to the least turnover | 588 | 265 | 175 | 27.4 |
| Compaction to 1.5 in a shortage | 410 | 261 | 122 | 31.3 |
| The same with 1.65; with 1.35 | 486; 251 | 241; 265 | 140; 96 | 29.3; 34.5 |
| 1.5 without spare packs | 244 | 327 | 111 | 31.2 |

*Spare* packs were the emptiest quarter of each session, and left at a quarter of the age. The idea was that a little from each session costs less than all of one. It made more returns miss, and the scrub
read those packs in every cycle. The commit "Keep returning sessions in a cache that is slightly too small" has it, and the next one removes it.

Stand-in processes on an idle machine with 32 cores, the first 130 s, 627 returns, one run each. All rows have the new scrub and placement, the early load of uncached packs, and [deferred installs](restore-cost.md). The first row had the busiest hypervisor.

| Compaction in a shortage | Spare packs | Own cache; peer; store | p50 / p99, ms | Downloaded; of that by the scrub, GiB | Uploaded, GiB | Second drain, s |
|---|---|---|---|---|---|---|
| 1.5 | Yes | 606; 12; 9 | 121 / 325 | 25.4; 24.4 | 18.1 | 8.3 |
| **1.5** | **No** | **617; 10; 0** | **106 / 203** | 17.7; 17.4 | 18.3 | 8.0 |
| 1.9 | Yes | 447; 12; 168 | 114 / 573 | 56.4; 33.7 | 15.2 | 28.8 |
| 1.35 | Yes | 603; 13; 11 | 109 / 225 | 12.6; 11.4 | 20.4 | 7.8 |

So no order of eviction helps a cache that is too small for sessions that return in a cycle, and removing the obsolete bytes does. It costs 20% more uploaded bytes, which can exceed the target of 1.5 times the dirty ones. Hence it applies only while
sessions of the last 5 minutes are about to be evicted. Pins can now fill 90% of a cache instead of about half, which lengthens the scrub of a drain by as much. The early load of uncached packs was not measured by itself.

In `full-caches.toml`, whose caches hold a fraction of the sessions, this gains little: 233 returns from the own cache instead of 186, of about 730, and 225 GB downloaded instead of 261, for 16.1 GB uploaded instead of 14.3 (with spare packs).
The p99 of the other returns stays at 320 ms.

Rejected by reasoning: holes for obsolete frames, because a pin needs a whole pack; and moving returns off a host with a high turnover, because one busy session would look like a full cache.

## What remains

With caches much smaller than their sessions the p99 hardly moves. A fifth of a changing working set's new pages are anywhere in the sandbox, so a session with only its predicted packs still makes a few sequential faults to the store.
A p99 at the speed of a cache needs whole sessions in a cache for 99% of the returns. The reference profile's waits have a p99 of 14 h, in which a host evicts 4,400 sessions, or 3 TB.

Evicting the packs of running VMs first [was tried and removed](running-vms-in-the-cache.md).

Not built: keeping touched frames of sparse packs, which needs holes in files; retention across an agent's restart; handing files to another host before an erasure; a preference for the last host's zone.
