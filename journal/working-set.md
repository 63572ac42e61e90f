# Working-set packs

[prediction.md](prediction.md) has the later changes to what is predicted.

## Problem

A first answer reads about 24 MiB in some 190 runs, spread over most of a session's packs. Fetched
from there, it needs the manifest first and then one request for each run.

## What ends the first answer

| Option | Outcome |
|---|---|
| The VM's first request | Rejected: a real first answer is several dependent requests. |
| The first N bytes read | Rejected: the first minute reads ten times the working set, so every prediction would reach the limit. |
| **A gap of 250 ms without an open request** | Chosen |

A gap is wall-clock time, so a loaded client ends the first answer early. If that shrank the
prediction, the next resume would be slow and the smaller set would be copied. A page of the previous
prediction therefore stays if the VM has read it at any time. Reads only: with writes, each
checkpoint's last writes would stay for the VM's life.

The host samples after each request and not at the capture, because an idle guest's own writes would
displace the last acknowledged write.

## Which packs to keep

Rewriting the set at each eviction would add 24 MiB to a median of 120 MiB. Appending only the new
pages leaves a changing set in many half-obsolete packs. The upload instead ranks all packs by the
share of their pages that is needed, keeps them within a budget of unneeded pages, and copies the
rest. It needs no flag from the parent, and a small session is never copied at all.

`working_set_and_manifest_stay_bounded_over_200_evictions` has 64 needed pages, 32 to a pack. With none
or a fifth of them replaced at each resume, each of 200 snapshots has them and the last write in at
most 6 packs of at most 87 pages.

Wrong guess: that the manifest would stay within 3, and then 4, times its second size. In that test
it grows from 3.4 KB to between 12 and 13.6 KB by the 50th eviction and then stays level, so the test
asserts the plateau and a limit of 14 KB. At full size it goes from 150 KB to 610 KB. It is fetched in parallel with the
working set, but it is the one part of a resume that costs more after 200 evictions. The latency of
that resume was not measured here.

## Index reads

Scattered writes overlap nearly every pack, and an upload read each one's index to find unchanged
pages. It now reads the 32 most overlapped, and any of which it has captured a quarter. Unchanged
pages in the other packs are stored again; the benchmark has none, so that cost is not measured.

| Requests of one upload (`engine` benchmark, `generations`) | 2nd | 20th | 50th | 200th |
|---|---|---|---|---|
| Every index (from [snapshot-format.md](snapshot-format.md)) | 397 | 626 | 641 | 656 |
| Bounded | 53 | 85 | 97 | 91 |

## Codec, frame and pack size

`cargo bench -p sandplane-snapshot --bench engine -- SAMPLE codecs|frames|packs`, one run each, on
256 MiB of a Debian `/usr`. The 32-vCPU machine had a load average of 67, so ratios and counts are
exact and rates are only rough.

| Frame | lz4 (`lz4_flex`) | zstd -1 | zstd 1 |
|---|---|---|---|
| 16 KiB | 1.75 (312, 1,125) | 1.99 (288, 748) | 2.19 (235, 526) |
| 64 KiB | 1.82 (417, 1,249) | 2.08 (335, 868) | 2.26 (472, 1,047) |
| 256 KiB | 1.84 (625, 1,775) | 2.18 (509, 1,284) | 2.34 (479, 1,119) |

Each cell is the ratio, with one core's compression and decompression in MB/s. lz4 stores 24% more at
64 KiB, and a wave is bound by the store's bandwidth, so zstd 1 stays. Frames of 256 KiB save 3.5%
and quadruple the least that a fault reads.

| Pack, with 70 ms requests and 4 I/O threads | 1 MiB | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| Upload of 120 MiB, ms | 941 | 720 | 740 | 575 | 527 | 894 |
| Upload of 512 MiB, ms | 2,939 | 1,848 | 1,434 | 1,034 | 1,527 | 2,092 |

Small packs wait for round trips, and few large ones fit the 256 MiB of buffers. 8 MiB stays.
