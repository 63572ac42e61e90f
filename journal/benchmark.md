# A benchmark of resumes on real processes

## The problem

The published p50 of 169 ms came from a workload that could not run as committed, and its report hid the
slow cases. Separate machines gave 353 ms, a first resume 3 s, and a return during an upload up to 9.5 s.

## Classes of returns

The class followed from a `GET` 100 ms before the return. Under congestion that `GET` timed out, and 6,486
slow returns of one simulated roll became `other_resume`. Returns that waited for a drain counted as `running_vm`.

| Option | Verdict |
|---|---|
| A field in the resume's response | Not built. 0dd6cdd lacks it, a hedged duplicate finds `resuming`, and a miss has no response. |
| Epoch and host of the response alone | Not enough. A cancelled eviction and a restore on the same host both give the next epoch there. |
| The time of `saved_snapshot` | Not built. A checkpoint changes it too, and it depends on clocks. |
| **The response, and otherwise the session's history after the answer** | Chosen. It works with 0dd6cdd and for misses, and adds nothing before the resume. |

Only the choice between "drained before the return" and "waited for the drain", and the class of a miss,
depend on clocks.

The first run on separate machines showed a return during an upload with a binding of 5.3 s. Requests of that
run took up to 12.7 s, and a period that overruns delays its session's next return. Open-loop latency must
include that, but it looked like a slow resume, so `late_start` now reports it. In the next run the longest
such binding took 5.6 s, and so did the latest start.

## Content

A page was a random prefix and one repeated word, which zstd decodes as a copy and one long match: 24 MiB in
4.7 ms, against 33 ms for a Linux guest's pages. Each word is now one of N words of its page, some with random
low bits, so nearly every word costs a match and a literal. `zstd -b1 -B65536` on a busy machine, one run each,
with a fifth of the pages random:

| N | Words with random bits | Ratio | Decompression, MB/s |
|---|---|---|---|
| 32 | None | 2.63 | 966 |
| 16 | None | 2.97 | 1,248 |
| 16 | A quarter, 2 bits | 2.72 | 1,054 |
| **16** | **Half, 2 bits** | **2.62** | **705** |
| 16 | All, 1 bit | 2.75 | 686 |
| 4 | All, 4 bits | 2.69 | 587 |

Real pages give 760 MB/s. A short random prefix is meant to lower the ratio to 2.5, and gives 2.42. The generated
24 MiB then took 35 and 37 ms, and 20 ms in a third run. The dictionary belongs to the page, so that the ratio
does not depend on the length of a run. Scaled pages keep the old content.

## Scattered writes

One request at a time could not send the 2,000 writes a second of `scattered.toml`. A guest request with many
ranges would be fastest, but 0dd6cdd could not run it. With `write_concurrency`, alternating runs on a busy machine gave:

| In flight | A request of about 2,000 writes, p50 ms | Late periods |
|---|---|---|
| 1 | 3,786; 2,131; 2,386 | 6; 4; 4 |
| 8 | 757; 938; 616 | 0; 0; 0 |

The default stays 1, because the checker's work grows factorially with concurrent writes of unknown outcome.

## The main job

1,000 cold resumes in 7 minutes are the steady rate of 28 hosts. Their wave would be 210 running sandboxes,
357 GiB, and would last 10 s, which is 25 samples. So the file holds the wave's peak for the whole run, on 6 hosts:

| For each host | Fleet | `wave.toml`, measured on separate machines |
|---|---|---|
| Store bandwidth down and up, MB/s | 125, 31 | The same; 30 of the upload bandwidth were used |
| Cold resumes a second | 0.09; 0.43 at the peak of a roll | 0.44 |
| Evictions that end, a second | 0.75 for 10 s | 0.56 |

The evicting class first wrote the reference dirty set, 370 MB/s of guest requests, which filled the load's own
link: requests took 150 ms at p50 and 6.9 s at p99. It now writes the compressed size as random data, which gives
the same uploads, and requests took 53 ms and 4.2 s. That omits the compression of those bytes, about 0.2 cores of a host's 16.

On one 32-core machine the file gave 1,124 stable cold resumes in 548 s, of which the setup took 47 s, and used 11 cores
on average.

Wrong guesses:

- A `return_burst` of as many sessions as the class has does not start them all: a session that is already evicted
  again can be chosen twice. `unused_only` prevents that.
- The store was expected to need 25 GB, and needs 33. A 30 GB `tmpfs` filled, and that run was discarded. Under
  0dd6cdd an evicting session with 0.25 GB of live data held 0.7 to 1.0 GB.
- Three drains of one host gave no return to a draining host in the one that ran, because the host had no VM. Two
  sessions now keep running, and each host is drained in turn. That still gives only 4 samples.
- With `working-set-400mib.toml`'s first waits, 10 of 23 returns came before the previous one had been evicted.

## restic

One run each, restore of 1.7 GiB: 6.3 s with 5 connections, 4.7 s with 32 and 6.8 s with 128, so the script uses 32.
It gets only the session's own data, because version 0.14 cannot restore over an existing template or leave holes.
Its chunks of about 1 MiB make 120 MiB of scattered writes 480 MiB of uploads, against 50 MiB compressed.
