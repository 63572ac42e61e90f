# The cost of a restore inside the host

## Problem

A return from the host's own cache took 157 ms at p50, against a floor of 48, and hosts spent 7.8 s of CPU for each GiB that they installed.
Each restore installed all 425 MiB of its session beside the first answer, which needs 24 MiB.

## Method

`main-job.toml` on two hosts with 5 GiB caches, 10 to 14 sessions, no drain and 40 to 45 s, so every return is from the own cache. Each row is one run
on 32 cores at **a load average of 95 to 205**. Counts are reliable, CPU times are inflated, and latencies show little.

| Build | Installed, MiB | Read from the cache, MiB | Faults | CPU of agent and VM, s | BLAKE3's share of it |
|---|---|---|---|---|---|
| Before, release profile | 403 | 225 | 35 | 2.35 | |
| Deferred packs, release profile | 90 | 49 | 31 | 1.57, 1.44 | 21% |
| Also inline faults and XXH3 for pins, test profile | 83 | 46 | 17 | 1.44 | 9% |

The figures are for each restore, and the CPU time includes the period's requests and its eviction.

## Deferring cached packs

| Option | Result |
|---|---|
| Never install a cached pack | Not built. The VM would depend on its agent and its cache for days, no pack would be compacted, and a first minute that reads 240 MiB would have about 2,500 faults. |
| Install at idle priority | Not built. It saves no CPU time, and a host whose guests use every core would never finish. |
| **Install after 30 s, after 128 faults, or when the cache drops a pack** | The table above |

**Only a VM that ends within 30 s saves the CPU time.** The main job's periods last 3 s, so all of its VMs do. A session of the reference profile works for 38 s at the median:
it pays as much as before, but after its first answer.

The first minute pays for it. With `first_minute_factor = 10` and a limit of 256 faults, its reads took 910 ms at p50 instead of 627, with 327 faults instead of 98 and the same CPU time
(13 returns each, test profile against release, load average about 120). The limit was then halved, and not measured again.

Three things depended on the VM holding every page:

- An eviction pins only the packs of which the VM holds a page. It now counts deferred pages as held, so it protects as much as before.
- A compaction copies from the VM. The first rule installed every pack above 1.6 times its live bytes once the session was, which near the limit of 1.9 is most of them. Now only the emptiest are installed.
- A store outage blocked nothing after the load. A pack is deferred only if it is pinned or has just been verified. A pin that forbids its eviction was rejected, because the cache could then fill the disk that the install needs.

## Faults

A cached fault changed threads up to seven times: to read the index, to decode it, and to read the frame. Each change waits for a core. Reads of up to 256 KiB that the page cache can
answer now run in the fault's task, with `RESOLVE_CACHED` and `RWF_NOWAIT`. tmpfs refuses that flag, and is read directly.
A fault also installs up to three frames, which halved their number. An [earlier attempt](changing-working-sets.md#built-and-not-merged) at that gained nothing, because the background load
was installing the same runs.

## The first quiet run

With the changes above and a [better cache policy](cache-retention.md), the main job on 32 idle cores gave 105 / 200 ms for returns from the own cache (one run of 130 s): 46 ms for the binding, of which the
working set took 28, and 58 for the answer, with 19 faults of 1.5 ms. A fault's own work is about 0.6 ms. Four changes followed from reading the code, and none was timed by itself:

| Change | Reason |
|---|---|
| A cached working set installs in up to eight tasks | Indexes, small reads and copies of up to 64 pages ran in one task, and so on one core |
| Cached disk pages are deferred even if predicted | The VM's one thread writes them, and a fault's install waited behind up to eight chunks |
| Packs for a compaction wait 250 ms | The same |
| Only a fault within 2 MiB of the previous one gets a read-ahead | After a fault of three frames, the next 512 KiB were rarely used |

Together, under the method above, they lowered the installed bytes from 83 to 65 MiB and the CPU time from 1.44 to 1.31 s, and raised the faults from 17 to 24.

The first version also split working sets that come from the store. `bulk_reads_back_off_under_a_request_limit_and_recover_without_it` then counted 17 refusals in 774 requests, against its bound of 2%.
The cause was not traced. Downloads arrive too slowly to gain from more tasks, so they keep one.

Not built: prestarted VMs (the create outlasts the manifest by about 4 ms), an activation before a cached working set is installed, lower thread priorities for uploads,
a cheaper codec in the cache, and hashing 16 pages at once, which BLAKE3's crate offers only in an unstable module.

## Pins

With the install deferred, the profile was led by each eviction's verification of its pinned packs, which hashed every byte twice with BLAKE3. A pack that this agent
has verified is now compared with its XXH3 hash, kept in memory. That takes 3.5% of the profile instead of about 12%.

## One agent with 250 VMs

Stand-ins with 2 MiB of data on one host, release profile, at a load average of about 100.

| Measure | 20 VMs | 250 VMs |
|---|---|---|
| Threads | 106 | 106; 72 when idle |
| Descriptors | 380 | 2,379 |
| Anonymous memory, MiB | 391 | 391 |
| CPU of the idle agent | | 0.4% of a core |

Only descriptors grow, by about 9 for each VM, so nothing was changed. 250 creates and evictions, 16 at a time, took 6.6 s. 250 resumes within 5 s took 62 ms at p50 and 120 at p99.
