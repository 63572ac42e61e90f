# Reading a snapshot from a peer

## Problem

A resume on another host was fast only if the guest read the pages of its previous resume. Each other read waited about 30 ms for the store, in sequence, so
a changing working set took 1 to 2 s at the median. The previous host has those bytes in its cache, under 1 ms away.

## Roofline

Modelled for the reference profile, as p50 / p99 in ms. With installs at 0.6 GB/s a changing resume takes 485 / 1,183 from the store and 160 / 394 from a peer.
At 4 GB/s it takes 273 / 544 and 61 / 140. So a peer removes the round trips, and the installs remain.

## Decisions

The options without a number were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| Who knows the caches? | Hosts report their contents; or the session's last host, which the state has | The last host. Reports would put every eviction from a cache in the log. |
| Where is the grant? | In the replicated assignment; or added by the replica that sends it | When it is sent. A token depends on the node token, which rotates, and the peer's health is then current. |
| What does a token open? | A session's prefix; or a manifest and the packs that it names | The latter. A fork's packs have other owners. The peer decodes its own copy of the manifest once. |
| Where does it plug in? | Behind `ObjectStore`; or as a `RangeSource` | A `RangeSource`. Five equal defects of the store are evidence of damage, and a hole in a peer's sparse file is such a defect. |
| A slow peer | A timeout and then the store; or a race from the hedge delay on | A race, so that a peer that is 5 ms late still wins. Its transfers have their own budget, or a silent peer would hold the buffers that the store's reads need. |
| The working set's packs | Requested with the manifest, as from the store; or after it | After it, which costs one round trip to the peer. Unverified bytes then never reach the code that counts invalid reads of the store. |
| Which class is a return? | By the request; or by the host's report | The report. A preloaded session names a last host that has nothing. |

A host that restores only from peers would not notice that it has lost the store, and would keep taking VMs that it cannot save. It now reads
the cluster marker after each 2 s with peer reads and without a transfer from or to the store.

## Wrong guesses

- With a responsive peer I read a pack's index and then its frames, instead of both at once. A peer that fell silent after the manifest then cost the hedge delay and a second
  round trip to the store: 245 ms instead of about 140 with a store latency of 100 ms. The frames' read now starts as soon as the peer is late.
- The first invariant required a faulty ranged read before any report of damage. It failed on 4 of 59 seeds, because an upload also finds a missing pack in a listing.
  It now covers failed restores. One seed of 300 then showed that a read of a copied bucket counts too.
- I expected a peer that has the manifest to have the working set. With the first version, 3 of 17 reduced scenarios missed their bounds: `idle-wave` had a cold p99 of 1.55 s
  against 0.36 s, `combined` 1.8 s in a host fault, and `idle-wave-full` 0.46 s against 0.30 s. The slowest restore of the first two is the same session's. Inferred: after a miss it read whole batches
  from the store, each on one connection, instead of the working set's parallel ranges. Those ranges are now requested at the first read that turns to the store,
  and the three figures became 0.34, 0.48 and 0.35 s.

## Measurements

`workloads/resume/changing.toml` against the same with `peer_share`, in one optimized test build that also pins packs.

**Stand-in processes** on one shared machine at a load average of 20 to 70, with a quarter of the sizes, work periods of 4 s and 40 s of load. The runs alternated, and each has 17 resumes.
No link limited the peer, so loopback flatters it. A timeout ended the last four runs after their reports.

| Source | p50, ms | Maximum, ms | Downloaded for each restore, first run |
|---|---|---|---|
| Peer, all 17 resumes | 58, 95, 53 | 206, 190, 118 | 0.1 MiB |
| Store | 159, 166, 157 | 237, 231, 241 | 66 MiB |

**Simulated** at the full size with `bytes_per_page = "128KiB"`, seeds 0 to 2, about 48 resumes each.

| Work period | Store only: p50, ms | With a peer: p50 of all resumes, ms | Resumes that the peer served alone | Their p50, ms |
|---|---|---|---|---|
| 3 s | 449, 474, 535 | 281, 334, 439 | 14, 6, 5 | 250, 148, 120 |
| 15 s | 425, 473, 508 | 282, 277, 397 | 8, 10, 0 | 236, 284, none |

The low hit rate there was the simulator's error. A pack's index has 16 bytes for each page, which is negligible beside a real page and as long as a simulated one, and `cache_size`
was scaled without it. The caches were thus little more than half as large as stated. With 200 GB, 24 of 28 resumes came from the peer alone, and 3 of the others were each session's first, which no cache has.
Two earlier guesses were wrong: that a bulk read's miss moved the working set to the store, and that 3 s leave the previous host with an incomplete cache.
The simulator charges a peer's read to both hosts' links, but not to the peer's disk.

### Tuning

Simulated, `changing-peer.toml` with fine pages, seeds 0 and 1 of 28 resumes each. A return from the host's own cache takes 146 ms at the median in this model, nearly all of it installs at 700 MB/s and the guest's reads.

| Change | Link | Resumes from the peer alone | Activation p50, ms | p50 of those resumes, ms |
|---|---|---|---|---|
| All urgent reads at once | 10 Gbit/s | 24, 22 | 63, 51 | 211, 159 |
| 8 at a time | 10 Gbit/s | 23, 23 | 63, 51 | 216, 155 |
| And 2 bulk reads instead of 4 | 10 Gbit/s | 25, 17 | 60, 50 | 214, 269 |
| 8 at a time, and a fault reads only its frame | 10 Gbit/s | 25, 21 | 60, 51 | 177, 136 |
| All at once | 2 Gbit/s | 0, 1 | 136, 157 | none, 186 |
| 8 at a time | 2 Gbit/s | 9, 13 | 101, 98 | 282, 378 |
| 4 at a time | 2 Gbit/s | 11, 13 | 85, 69 | 275, 212 |

Reads that share a link end together, so on a slow one all exceeded the hedge delay, and the store's reads then competed for the same link. The limit is now 2 MiB, about five such reads,
so that many short ones still overlap. A fault still reads around its page: a simulated frame is 512 KiB and a real one 64 KiB, so that row's gain says little about real faults.

### Faults on real processes

A fault from a peer took 7 to 8 ms on an idle machine, against 1.4 from the own cache, although the round trip is a fraction of that. It decoded and installed 512 KiB, beside the copy of the whole session.
The runs are 29 s of `main-job.toml` with 48 sessions, caches of 6 GiB and `peer_share = 0.3`, on stand-in processes over loopback, in rotation. Each has 35 to 38 returns from a peer. The hypervisor was busy in the second run of the last two rows.

| Change | Mean fault, ms | Faults | First answer, p50, ms | Whole return, p50, ms |
|---|---|---|---|---|
| None | 8.4, 7.4 | 395, 418 | 120, 107 | 195, 159 |
| A fault reads only its run, at most three frames | 3.2, 3.7 | 567, 545 | 84, 88 | 137, 150 |
| **And unpredicted reads wait for 60 ms without an urgent one, at most 400 ms** | 2.8, 3.3 | 587, 589 | 74, 76 | 127, 140 |

The wait lengthens a VM's dependence on its peer by up to 400 ms. It should gain more on a slow link, where it was not measured. In five of the six runs, one to three returns exceeded the hedge delay or missed, and read the store.

### Calibration

The same file with a quarter of the resident and written sizes, one run of 30 resumes each. The **stand-in processes** ran with `--limit-host-links`, in a test build at a load average of 60 on 32 cores.

| | From the peer alone | Their p50 / maximum, ms |
|---|---|---|
| Simulated | 27 | 177 / 267 |
| Stand-in processes | 14 | 266 / 476 |

The starved agents often missed the hedge delay, so this does not calibrate the model. It needs an idle machine.

## Racing a late peer

On separate machines a peer served 39 of 1,036 moved returns. A log line for each read, in a roll of `local-small.toml` on four busy cores, showed two causes:

- **Hedges.** While the drain's migrations started, nearly every restore had a read of over 30 ms. The peer usually still answered before the store, but the first hedge had abandoned it for the whole working set, and counted the return as the store's.
- **Misses.** After that burst most moves lacked packs of their working set on the peer, whose cache had about the live bytes. Where it had them all, its reads took 1 to 12 ms.

The working set's requests to the store now only join the peer's, and each range takes the first valid copy. A late bulk read no longer sends urgent ones to the store, and a missed index starts the store's read of its pages at once.
A longer hedge delay was rejected by reasoning: every return from a partitioned peer would pay it.

In the [runs of two drains](drain-pacing.md#pacing), whose peers have the data and idle cores, a peer served 289 of 305 returns that no own cache served, against 211 of 236 before. In the first drain alone it was 195 of 199, against 120 of 134.
On 16 separate machines with caches of the live bytes it served only 10 of 67 moves (one run), so the share now depends on what the caches keep. **Cost:** a slow peer's bytes can cross the link twice.

Not tried: other hedge delays, further peers, and templates from peers. [Cache retention](cache-retention.md) has the cache's policy.
