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

**Open:** the simulated hit rate is at most 29%, against 100% on processes, and I have not found why. Two guesses were wrong: that a bulk read's miss moved the working set to the store
(it did, and the fix changed the p50 by about 10 ms), and that 3 s leave the previous host with an incomplete cache. Count the misses by cause next: a missing file, a hole or the hedge delay.
The simulator charges a peer's read to both hosts' links, but not to the peer's disk.

Not tried: other hedge delays, a fault that reads only its frame, further peers, templates from peers, and any cache policy.
