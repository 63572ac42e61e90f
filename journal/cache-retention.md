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

## What remains

The p99 hardly moves. A fifth of a changing working set's new pages are anywhere in the sandbox, so a session with only its predicted packs still makes a few sequential faults to the store.
A p99 at the speed of a cache needs whole sessions in a cache for 99% of the returns. The reference profile's waits have a p99 of 14 h, in which a host evicts 4,400 sessions, or 3 TB.

Not built: keeping touched frames of sparse packs, which needs holes in files; retention across an agent's restart; handing files to another host before an erasure; a preference for the last host's zone.
