# The scrub's priority under overload

## Problem

At 32 times the reference's returns, pins filled 90% of each cache and the p99 reached 38 s. The scrub had the lowest priority, so the cache evicted its newest files, and their evictions needed read-backs.

## Options

Simulated, one seed: 2 hosts of 64 slots with 400 MB/s and caches of 8 GiB, 220 sessions of 214 MiB, and 60 s at 64 times the reference's returns. *Round 3* is the download of `limits/stale_pins_keep_recent_sessions_uncached`, of 144 MiB.

| Scrub of needed space | p99, s | Round 3, MiB |
|---|---|---|
| Last, as before | 16 to 18 | 136 to 173 |
| Ahead of background loads | 7 to 20 | 102 to 118 |
| Also ahead of all read-backs, once it is behind | 34 | 0 to 39 |
| **That only while the host could take as many VMs again as it is evicting** | 9 | 0 to 15 |

The report's advice, to scrub ahead of read-backs, made a sustained overload worse: each byte that a read-back caches forces the scrub of another, which halves the rate at which slots become free.
Pausing background loads while a read-back waits, and read-backs without gaps between the needed frames, changed nothing measurable, and were dropped.

Once recent sessions ranked by time, the case passed only half of its runs. Its cache has a headroom of under four packs, so the scrub had too few reads queued to precede the read-backs.
An urgent scrub now frees at least ten packs, and round 3 took 0 to 8 MiB in five runs. Ranking a session's newly loaded packs as predicted was the first guess; it was not needed, and gained nothing in the simulator.
At first even the ordinary scrub preceded the read-backs of idle evictions. On 16 overfull hosts those then took 27 s, while the scrub had half of the downloads, so it now follows them. That change was not measured there.

## Recovery

[`overload.toml`](../workloads/resume/overload.toml), simulated, seeds 0 to 2, with connections of 68 to 170 MB/s. *Before* has the former window, priorities and polling, and read-backs that cache nothing, in a slightly earlier build.
All 812 returns were served in each run. The last three rows cover 20 to 80 s after the overload.

| | Before | After |
|---|---|---|
| p99 of all returns, s | 16 to 23 | 8 to 11 |
| Returns from the own cache | 99 to 122 | 141 to 157 |
| Afterwards: p90, ms | 320 to 360 | 230 to 260 |
| p99, ms | 530 to 710 | 340 to 380 |
| Downloads, GB | 10.6 to 12.9 | 6.8 to 7.6 |

At 32 times the reference's rate neither collapses in a similar scenario: the p99 is 0.69 and 0.61 s, with at most 30 and 16 sessions `evicting`. So the simulator is kinder than the machines, on which the window stayed near 1.

## Drains

Scrubbing the idle sessions' pins from the start of a drain looked free, since a source's inbound link is idle. On a full store it competes with the VMs that leave: in the reduced `fleet-roll-migrating` the hosts
were empty after 44 s instead of 26. The commit "Keep uneven connections and stale pins from stalling the scrub" has it, and the one with `overload.toml` removes it.

## The floor under R30

Each pack whose pages a VM held must be read from the store once after the last eviction that relied on it, before it leaves the cache. So the bytes that protect evictions equal the pinned bytes that leave the
cache, plus the read-backs of packs that it lacks. A tenth of one read for each eviction needs a cache that keeps 90% of the packs from one eviction to the next, those of running VMs included.

Skipping the pin of a recently read pack would give up the damage between that read and the eviction, which `eviction_reads_no_pinned_pack_and_a_resume_on_another_host_gets_it_repaired` injects. It was not built.
Neither were pins of single frames, for the reasons in [pins.md](pins.md). The scrub no longer reads a pin that an eviction has renewed since it was listed.
