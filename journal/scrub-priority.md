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
