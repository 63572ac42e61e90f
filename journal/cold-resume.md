# Cold resume on real processes

The goal is a p50 of 120 ms and a p99 of 250 ms from the resume request to the first correct answer.
The [baseline](baseline.md) took over 5 s. All figures are from stand-in processes on an otherwise
idle VM with 32 AMD EPYC cores and 125 GiB, with sandboxes of the reference size. Each is one run with
seed 1. Below 100 samples the maximum is given instead of a p99.

## Roofline

For the median working set: 24 MiB, about 10 MB compressed, read in 10 ranges beside the manifest.

| Step | ms | Basis |
|---|---|---|
| Two commits and their messages | 3 to 11 | Measured: the bind less the host's restore |
| Slowest first byte of 11 GETs | 57 | Median of the maximum, for p50 26 ms and p99 90 ms; no hedging |
| Transfer of one range | 12 | 1 MiB at 85 MB/s. A 10 Gbit/s link needs 8 ms for all ranges. |
| Decompression and installation of the last range | 4 | 2.5 MiB at 900 MB/s, and at the 2 GB/s measured for `pwrite` |
| Process start | 0 | 7 to 8 ms measured, concurrent with the manifest's GET |
| First answer | 21 | Measured on a running VM at the baseline; it hashes the working set |
| Sum | 97 to 105 | |

Each page fault outside the working set adds at least one GET, 30 ms on average. Prestarted VM
processes were not built, because the start is not on the critical path of a cold resume.

## Measurements

`sandplane bench --workload workloads/resume/NAME.toml`, with `duration` cut to 25 s in the first round,
and to 20 s without the final audit in the second. No run had a miss, an unverified answer or a violation.
Times are in ms. Bind and answer are medians; manifest and working set are the hosts' means.

| Round | Workload | Resumes | p50 | p90 | Maximum | Bind | Manifest | Working set | Answer |
|---|---|---|---|---|---|---|---|---|---|
| 1, ext4 | `stable` | 35 | 147 | 180 | 200 | 104 | 38 | 54 | 39 |
| 1, ext4 | `cached` | 35 | 197 | 249 | 286 | 74 | 3 | 44 | 130 |
| 1, ext4 | `changing` | 29 | 1,157 | 5,371 | 9,580 | 112 | 37 | 70 | 589 |
| 2, tmpfs | `cached` | 28 | 79 | 132 | 149 | 49 | 2 | 38 | 30 |
| 2, tmpfs | `changing` | 24 | 606 | 1,776 | 2,100 | 103 | 34 | 65 | 506 |
| 2, tmpfs | `incompressible` | 29 | 138 | 200 | 253 | 108 | 37 | 69 | 30 |
| 2, tmpfs | `scattered` | 16 | 135 | 217 | 232 | 104 | 44 | 67 | 35 |
| 2, tmpfs | `slow-store` | 28 | 317 | 402 | 699 | 266 | 118 | 168 | 35 |

In round 1, a `stable` resume cost 450 MiB of downloads in 216 GETs and 2.1 CPU seconds in the agents.
Nearly all of those bytes are background loading, which the eviction ends after half a second.

## During a wave

`wave.toml` on `tmpfs`, with the code of round 2, `duration` cut to 130 s and no final audit. It had no
miss or violation, and 95,152 verified answers. Uploads averaged 38 of the store's 60 MB/s.

| ms | Count | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|---|
| Cold resume | 330 | 169 | 252 | 336 | 398 |
| Its bind | 330 | 125 | 179 | 273 | 294 |
| Its answer | 330 | 44 | 77 | 105 | 121 |
| Evict request to `idle` | 331 | 1,319 | 3,443 | 8,632 | 14,937 |

The hosts' means were 40 ms for the manifest and 81 ms for the working set, the largest phase. A resume
cost 430 MiB in 210 GETs, and 2.5 CPU seconds in the agents, uploads included. Four hosts took 2.5 resumes
a second, seven times a host's rate in the reference fleet, and the processes used 12 cores on average.

The p99 rests on 330 resumes, not 1,000. Two earlier runs gave no report. One on ext4 filled the 79 GB
disk and was stopped after 130 s. One of 5 minutes on `tmpfs`, with the audit, was stopped after 460 s; whether
it was slow or stuck was not established.

## What changed between the rounds

A cached resume was slower than a cold one. The stand-in VM has one thread, and background loading from
the cache ran up to 48 chunks of 128 KiB after each MiB that the guest hashed. Now at most three chunks are
in flight, a request keeps the thread for 4 ms, and background loading starts at the first fault or after
75 ms. The answer fell from 130 to 30 ms. These changes and the move to `tmpfs` were not measured apart.

The binds of 5 to 7 s in round 1 of `changing` were a backlog of the open-loop schedule: evictions took up
to 12 s, while the hosts' restores averaged 108 ms. The store, the Raft logs and all VM files shared one
disk, and its write-back is the likely cause. The backlog did not occur on `tmpfs`.

## Wrong guess: chunks with a connection each

Splitting an install into chunks was meant to save page faults on a large receive buffer. The time to
install 24 MiB, as the median of three runs of the test `measure_installs` in the test profile:

| Pages per call | One message per call | Chunks, each on a new socket |
|---|---|---|
| 16 | 40 ms | 39 ms |
| 256 | 35 ms | 62 ms |
| 2,048 | 34 ms | 28 ms |

A profile had `pwrite` at 16% of the samples, and much of the rest in sockets and scheduling. Chunks now
reuse their sockets. That test was not repeated on an idle machine.

## Misses

| Goal | Result | Cause |
|---|---|---|
| During a wave, p50 120 ms and p99 250 ms | 169 ms and 336 ms | The working set is installed after 121 ms against 73 ms, and the answer takes 44 ms against 21 ms. The cause of the excess was not profiled. |
| Stable, p50 120 ms | 135 to 147 ms | The working set is installed 92 to 111 ms after the restore starts, against 73 ms in the roofline. |
| Cached, p50 40 ms and p99 100 ms | 79 ms, maximum 149 ms | Reading, decompressing and installing the working set takes 38 ms, and the answer 30 ms. Every page passes through a socket and the VM's one thread. |
| Changing, p99 1 s | Maximum 2.1 s | 26 faults per resume, one after another, at 50 ms each. Loading the previous period's written pages before the answer would remove most of them; that is not built. |

`history`, `cold-template` and `first-minute` have not been run.
