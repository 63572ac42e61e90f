# Snapshot format

## Problem

A sandbox has about 1.7 GiB of private data over a 3.5 GiB template, and rewrites about 120 MiB of
it between evictions, in scattered runs of 1 to 64 pages. The format must upload only the changes,
locate and verify any page with one range read, and not degrade over hundreds of generations.

## Method

```
cargo bench -p sandplane-snapshot --bench engine -- SAMPLE frames|generations|memory
```

The real engine runs on a store in memory. `SAMPLE` was 256 MiB: every fifth MiB of a tar archive of
a Debian `/usr` (libraries, headers, `share`, Python). It is not guest memory, but its ratio of 2.44
is close to the reference profile's 2.5. The machine was a 32-vCPU AMD EPYC VM with a load average
of 12 to 18 from other work, so rates are noisy. Sizes and counts are exact.

## Frame size and level

512 MiB, the process pinned to one core, three runs. Rates include copying, hashing and buffer
allocation.

| Frame | zstd level | Ratio | Manifest bytes | Upload MB/s | Restore MB/s |
|---|---|---|---|---|---|
| 4 KiB | 1 | 2.17 | 264,091 | 74-85 | 287-337 |
| 16 KiB | 1 | 2.38 | 70,249 | 121-146 | 408-463 |
| **64 KiB** | **1** | **2.44** | **25,983** | **186-210** | **472-788** |
| 256 KiB | 1 | 2.53 | 9,731 | 183-242 | 507-858 |
| 64 KiB | -3 | 2.00 | 26,919 | 173-190 | 608-646 |
| 64 KiB | -1 | 2.22 | 26,341 | 205-258 | 547-872 |
| 64 KiB | 3 | 2.53 | 25,867 | 162-199 | 548-656 |
| 64 KiB | 6 | 2.65 | 25,627 | 60-76 | 729-784 |

256 KiB frames save 4% of the bytes and quadruple what a page fault reads. Negative levels store 10%
to 22% more for a gain that is at most 27% here, and bandwidth is the limit in a wave: 16 cores at
level 1 already produce about 10 Gbit/s. Level 3 saves 4% for about 8% more CPU, which is within
this measurement's noise; it is worth measuring again on a quiet machine. LZ4 was not run through
the engine.

## Where hashes are stored

| Option | Manifest for 1.7 GiB |
|---|---|
| A 16-byte hash of each page in the manifest | 7.2 MB (calculated) |
| A 16-byte hash of each frame in the manifest | 570 KB (calculated) |
| **A checksum after each frame, keyed by pack id and frame number** | **127 KB (measured)** |

The chosen option detects the same accidents, including a read from the wrong offset or object. It
gives up a hash chain from the coordinator's record to each frame, so it does not resist someone
who can write to the bucket. Referring to the template's manifest saves another 180 KB in each
manifest. Restores have since closed that chain through the index: see `bugs/forged-frame-is-served.md`.

## Generations

The sandbox above, with uniformly placed runs and collection after each generation.

| Generation | Manifest KB | Verify and decode, ms | Packs | Stored MiB | Captured MiB, total | Compacted MiB, total | Upload requests | Restore requests |
|---|---|---|---|---|---|---|---|---|
| 1 | 127 | 2.5 | 217 | 708 | 1,729 | 0 | 651 | 667 |
| 2 | 148 | 1.3 | 233 | 757 | 1,849 | 0 | 397 | 683 |
| 20 | 423 | 6.5 | 425 | 1,362 | 4,011 | 284 | 626 | 875 |
| 50 | 561 | 10.7 | 438 | 1,382 | 7,615 | 1,317 | 641 | 888 |
| 200 | 610 | 14.3 | 443 | 1,383 | 25,633 | 6,515 | 656 | 893 |

- Compaction rewrites the emptiest packs only while the stored bytes exceed 1.9 times the estimated
  live bytes. It adds 25% to the uploaded pages, and the stored size settles at 1.95 times the first
  generation's. A threshold of 2.0 added 22% and settled at 2.05 times, above the target of 2.
  Rewriting each pack as soon as it is half empty would add up to 100% by calculation, and was not
  built.
- Wrong guess: that the manifest's size would follow the live data. It grows fivefold, mostly from
  the page sets of partly obsolete packs, and checking that no page is defined twice makes the
  decode slower still.
- Replacing one union for each pack with a single multi-way union took generation 200 from 20.9 to
  13.6 ms and generation 2 from 3.5 to 1.6 ms, but left generation 50 at 19 ms (one run of each,
  side by side, at the threshold of 2.0).
- About 600 of an upload's 656 requests read pack indexes to find unchanged pages, because
  scattered writes touch nearly every pack. Restores take 1.31 times the requests of generation 2,
  and half of them read the template, whose keys share one prefix. A host cache of template data
  and of indexes would remove most of these reads; until then they limit a fleet-wide wave.

## Memory

Peak resident memory of the process in MiB, with 70 ms of store latency and the default budgets.
About 360 MiB of each figure is the sample and the store. The three jobs run in order in one process.

| Allocator | One 12 GiB upload | 64 uploads of 256 MiB | 64 restores of 256 MiB |
|---|---|---|---|
| glibc defaults, 16 cores | 669 (12.0 s) | 743 (8.3 s) | 1,086 (8.1 s) |
| glibc defaults, 32 cores | 655 (12.7 s) | 755 (8.2 s) | 1,180 (8.1 s) |
| `MALLOC_ARENA_MAX=4` | 634 (11.9 s) | 688 (10.6 s) | 708 (8.4 s) |
| `MALLOC_MMAP_THRESHOLD_=1048576` | 518 (19.5 s) | 613 (20.9 s) | 568 (13.0 s) |

Wrong guess: that the budgets bound resident memory. They bound live buffers, and glibc retains
freed ones in each thread's arena, so the engine's share reached 820 MiB. Four arenas hold it to
350 MiB. Mapping every buffer holds it to 250 MiB, and takes 1.5 to 2.5 times as long.

The first version kept each overlapping pack's whole index for the duration of an upload. By
calculation that is up to 28 MB for each upload with scattered writes, so it now keeps only the
hashes of captured pages.

## Evidence of corruption

Repeated identical answers are not enough for a short or missing object: a proxy can cut every
transfer at the same offset, and a store can be empty for a while. A listing must agree, between two
successful reads of the cluster marker. For the same reason one check of the marker before the first
upload is not enough, and every upload ends with a listing and a marker read. That also finds a lost
parent pack while the VM can still replace it.
