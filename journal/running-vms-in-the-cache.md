# The packs of running VMs in a full cache

**This policy was removed.** 6a5f5d0e added it, 6898eb50 bounded it, and [the decision](#decision) has the reason. The sections before that describe those commits.

## Problem

With many VMs and a cache of about the live bytes, [38 to 45% of returns](where-the-time-goes.md) waited for the store, nearly all on their previous host.

A log of each evicted file showed why. A checkpoint, every 15 s, made its VM's packs the newest. So running VMs, whose pages are in memory, kept 60 to 75% of the cache, and idle sessions' packs left at a mean age of 17 to 41 s
(simulated). About a tenth of those left out of order, because older ones were pinned. Replaced packs took under 1%, and the scrub writes nothing to the cache. Old manifests took 8 to 20% of a simulated cache, whose manifests are too large, and almost nothing of a real one.

No order among idle sessions can meet the target. Nine tenths of the returns need 81% of the idle sessions whole, since a return reads a few pages from anywhere. With the running VMs, and 1.3 stored bytes for each live one, that is 1.2 times the live bytes.

## Design

The packs of a running VM leave first, while the alternative is a session of the last 20 minutes. R30 then makes its eviction read them back, and that read now fills the cache. The download moves from a return to an eviction,
and replaces a miss's download and a scrub. There is no new file and no new format.

- The VM that was used last loses its packs first, because it is the furthest from its idle timeout. By reasoning, the oldest first would make every VM lose them just before its eviction.
- Unpinned packs go before pinned ones, which need a scrub too. A pack that was read back is unpinned, so the same packs leave in each period.
- A cache that holds 20 minutes of sessions, as the reference's does, behaves as before.

## Gain

Simulated, one host, seed 0, 15 minutes. *Deep* has 18 sessions of the reference's size, and *many* 50 of an eighth. Cells are the returns that read the store, without each session's first, and all downloads.
[`running-vms.toml`](../workloads/resume/running-vms.toml) is *deep* at a quarter of the size, with the target as an expected failure: 56% and 26 GB before, 4% and 17 GB after.

| Policy, each row with those above | Deep, cache of the live bytes | Many, the same | Many, 1.75 times |
|---|---|---|---|
| Before | 49%; 87 GB | 75%; 57 GB | 38%; 23 GB |
| Unpredicted packs of VMs older than 30 s, and old manifests, leave first | 8%; 90 GB | 41%; 51 GB | 0%; 14 GB |
| In a shortage, early pins download no absent pack | 8%; 68 GB | 37%; 34 GB | |
| Predicted packs too, VMs older than 10 s, and a deferral of 10 s | 3%; 62 GB | 28%; 33 GB | 0%; 14 GB |
| The bound below, with the new bulk window and scrub | 8%; 66 GB | | |

Manifests take 14% of *many*'s simulated cache, so its last column mostly shows their removal. Deep with 1.75 times the live bytes ended at 0 of 63.

Stand-in processes on a loaded machine: `local-small.toml` with 2 hosts of 30 VMs and 60 sessions, 0.6 returns a second for each host and 0.12 MiB for each write. Old and new ran at the same time, without the bound. A run has 156 to 195 returns.

| Cache | Own cache, before | After | Downloaded MiB for each return, before | After |
|---|---|---|---|---|
| The live bytes, three runs | 71, 62, 62% | 97, 95, 95% | 10.8, 12.2, 12.6 | 14.0, 13.5, 13.0 |
| 1.4 times those, one run | 100% | 100% | 1.4 | 2.0 |

With 0.75 times the live bytes, the own cache served 49% without the rule, 80% with it, and 87% with predicted packs too. A first version needed a VM of 30 s, and gained nothing where VMs live for 21 s.

On 16 separate hosts with `hard-cases.toml`, single runs without the bound, steady load and an idle wave had 98 to 100% hits instead of 76%.

## Cost

**Evictions and migrations download what they used to pin.** On those 16 hosts, evictions took 1.3 / 38 s (p50 / p99) instead of 0.6 / 6 s. They hold slots meanwhile: with 5 of 16 hosts drained, 16 of 342 returns timed out, against none.
An earlier build, whose bulk window stayed near 1, had 53 such misses, and 100 instead of 8 on a slow link to the store. The simulator had not shown this: there a host was empty after 5.8 s instead of 1.8, and an idle wave's p99 was 1.3 s instead of 1.1.

So the rule is now off during a drain, and for a minute after a read-back of 12 s. In a simulated roll on saturated links of 40 MB/s, a drain then took 36 s, against 63 s without that bound and 37 s without the rule. All three missed 34 to 41 returns.
A threshold of 5 s for 2 minutes raised *deep*'s misses to 25%. The bound was not measured on separate hosts, and it cannot restore packs that have already left: a link that slows down suddenly still meets long read-backs.

Where sessions far exceed the cache, nothing changes: `full-caches.toml` had 56% and 57% misses, with 223 and 233 GB.

## Decision

The policy moves a download from a return to an eviction, which holds a slot. It wins while slots and the link have room, and loses when either runs short.
[Single runs on 16 hosts](hard-cases.md) of 92f8da44, which has it without the bound, against 0cb8704b:

| Case | 0cb8704b | 92f8da44 |
|---|---|---|
| Full-size sandboxes, steady, on different machines | 213 / 1,951; 61% hits | 160 / 1,323; 92% |
| Evictions under steady load, s | 0.6 / 6 | 1.3 / 38 |
| Six hosts cut off | 576 / 2,640 | 936 / 22,100 |
| Slow link to the store | 8 of 337 returns time out | 139 of 370 |

A roll of full-size sandboxes also timed out 63 of 266 returns, against none, and 16 times the reference load 152 of 522.
The slowest returns of those and of the last two rows waited for slots behind read-backs of 44 to 88 s. The builds differ in more than this policy, so that is the evidence for the cause; no run on those hosts isolated it.
The bound reacts only after the packs have left. A p99 that is 1.5 times better without a fault does not pay for one that is 8 times worse with one, so the policy is gone, and the hit rate's target is missed.
`running-vms.toml` now has 43 returns from the store of 72, first ones included, and 22.1 GB. Read-backs still fill the cache, and replaced manifests still leave first. To try again, limit the bytes that a host owes to read-backs before it evicts them, or let an evicting VM give up its slot.

## Two drains in a row

0cb8704b against beff8fa2, which has the bound and also other changes to drains, placement and the scrub. `local-large.toml` with half of its sizes and caches of the live bytes: 22 s of warm-up, 16 s of steady load, and two drains of 14 s.
Both builds ran at the same time on 16 idle cores each, three times, with 68 to 99 returns in a phase. No digest was wrong and no work request failed.

| Phase | Build | Own cache, % | Returns, p50 / p99 ms | Evictions, p99 s | Host empty, s |
|---|---|---|---|---|---|
| Steady | Old | 77, 76, 69 | 40 / 197, 36 / 179, 39 / 222 | 0.6, 0.6, 1.1 | |
| | New | 97, 90, 98 | 40 / 114, 36 / 115, 38 / 138 | 1.5, 1.3, 0.8 | |
| First drain | Old | 18, 19, 36 | 160 / 3,289, 143 / 7,316, 62 / 262 | 1.2, 0.9, 1.1 | 11.3, over 14, 11.4 |
| | New | 48, 20, 25 | 66 / 924, **956 / 7,941, 725 / 8,803** | 0.9, 1.1, 1.2 | 3.3, over 14, 3.4 |
| Second drain | Old | 60, 60, 36 | 48 / 637, 56 / 597, 71 / 264 | 0.8, 1.0, 1.0 | 11.3, over 14, 13.5 |
| | New | 48, 57, 55 | 83 / 855, 49 / 314, 59 / 307 | 1.1, 1.7, 0.9 | 4.3, 12.5, 13.4 |

The steady phase downloaded 1.4 to 1.8 times as much, and uploaded 1.8 to 4.5 times as much, which was not traced. Nor were the two slow first drains. Their evictions were as fast as the old build's, so they did not wait for read-backs.

## Returns from the store

A log of each fault showed about 30 ms for the first ones, and 100 ms once the third had promoted the VM's own load, which then filled the host's link.
Simulated, 300 MB/s, caches that keep little more than predicted packs, 80 to 150 returns. Cells are p50 / p99 in ms.

| Variant | Many | Deep | Deep's first minute |
|---|---|---|---|
| Promotion at the third fault | 479 / 1,276 | 1,121 / 2,911 | 1,778 / 4,922 |
| Not before 500 ms | 361 / 939 | 876 / 2,867 | 1,726 / 3,873 |
| **After 120 ms without a fault, or at 1 s** | 356 / 977 | 807 / 3,040 | 1,638 / 3,733 |
| That, and the [limit from slow faults](slow-store-link.md) | 352 / 775 | 678 / 1,882 | 1,613 / 7,742 |

Three variants lost on a busier link, where the first row had 922 ms and a first minute of 2.1 s. Promotion at the 16th fault gave 557 ms and 3.7 s, and six reads at a time 486 ms and 5.8 s: both only move the wait.
Holding back unpredicted packs for 600 ms gave 559 ms and 2.3 s, but was slower than promotion's delay for small sessions, and slower than no change when nothing was cached.

## What remains

A deep return from the store still makes about 13 sequential faults, and its p99 is near three times its p50. Its first minute misses the target of 1 s: 690 MB take 2.3 s on that link.
No fetch can be combined, because the guest reveals one read at a time.

Not built: holes for obsolete frames, which would fit up to a quarter more but can never be pinned; and a limit on the evicted bytes from the measured speed of read-backs.
