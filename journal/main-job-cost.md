# What the fixes since 9804ebf cost the main job

Each row is the median and the range of three runs that alternated with 9804ebf, by the method of [the earlier benchmarks](earlier-benchmarks.md).

| Commit | Cold p50, ms | Cold p99, ms | Eviction p99, s | 9804ebf: cold p50, p99, eviction p99 |
|---|---|---|---|---|
| 9ad6175 | 124 (111 to 125) | 220 (213 to 1,375) | 22.1 (15.8 to 23.0) | 124, 217, 5.0 |
| f4407b47 | 118 (115 to 124) | 338 (218 to 11,790) | 19.5 | 117, 203, 5.0 |
| d8eb9020 | 131 (120 to 140) | 498 (228 to 5,119) | 47.9 (21.0 to 50.5) | 142, 279, 5.5 |

The read-back of an eviction was kept although it nearly fills the store's download link, because an eviction otherwise destroys the only
good copy of a damaged page.

Two results are unexplained. One run of each commit had a cold resume that waited seconds for its binding: 4.5, 11.8 and 5.1 s. No run
of 9804ebf had one. And two runs of d8eb9020, one of them on a quiet hypervisor, had an eviction of about 50 s. They had fewer than 100
evictions, so their p99 is the maximum, which the earlier rows' p99 is not. The commits between were not bisected.

## Comparison of d8eb9020 with 9804ebf

These are stand-in processes, with the commands of the [comparison](earlier-benchmarks.md#comparison-with-e5be025f). Bold figures miss their goal.

Each build ran its own `bench` three times, in alternation and without a warm-up, on an otherwise idle machine with 32 cores and 128 GiB.
**Its hypervisor was busy in the second and third pair:** the vCPUs waited for it for a total of 1, 1,785 and 758 s in the runs of 9804ebf, and 1, 1,000 and 247 s in
those of d8eb9020. In the quiet pair, stable cold resumes took 118 and 120 ms at p50, so the lower median of d8eb9020 is no gain.
No whole sandbox was compared. No run failed: each verified 196,283 answers, with no miss and no violation. Each run of either build had
one or two failed attempts (`not_serving`).

A cell is the median of the three runs, and their range. The p99 of fewer than 100 samples is the slowest one.

| Measure | 9804ebf | d8eb9020 |
|---|---|---|
| Cold, stable: count | 278 (277 to 278) | 74 (56 to 138) |
| p50, ms | **142** (118 to 213) | **131** (120 to 140) |
| p90, ms | 196 (171 to 365) | 185 (178 to 276) |
| p99, ms | **279** (266 to 567) | **498** (228 to 5,119) |
| Maximum, ms | 330 (308 to 699) | 498 (240 to 5,119) |
| Cold, changing: count | 18 (15 to 18) | 2 |
| p50, ms | **797** (735 to 1,223) | **606** (547 to 610) |
| Maximum, ms | **2,168** (2,017 to 3,029) | **1,383** (1,199 to 1,904) |
| Cached: count | 23 | 4 |
| p50, ms | **69** (48 to 120) | **70** (59 to 95) |
| During its upload: count | 30 (29 to 33) | 268 (204 to 284) |
| p50, ms | 21 (15 to 36) | 29 (28 to 36) |
| p99, ms | **145** (25 to 156) | **393** (353 to 1,026) |
| Maximum, ms | 145 (25 to 156) | 1,034 (489 to 1,063) |
| To a draining host: count | 1 (0 to 1) | 0 (0 to 3) |
| Maximum, ms | 262 and **3,289**, in two runs | **1,042**, in one run |
| Later requests of a period: p99, ms | 805 (428 to 1,791) | 545 (329 to 714) |
| Periods that began late | 2 (0 to 7) | 0 (0 to 2) |
| Evictions that reached `idle`: count | 423 (422 to 431) | 99 (83 to 160) |
| p50, s | 1.11 (1.11 to 1.16) | 2.8 (1.9 to 3.3) |
| p99, s | 5.5 (4.8 to 6.4) | 47.9 (21.0 to 50.5) |
| First drain, s | 8.6 (0.01 to 9.2) | 17.1 (15.0 to 32.3) |
| Second drain, s | 1.8 (1.6 to 5.3) | 27.7 (23.7 to 34.6) |
| Duration of the load, s | 111 | 125 (125 to 126) |
| Downloaded from the store, GiB | 57.0 (46.4 to 58.2) | 77.2 (77.1 to 77.6) |
| Restores | 448 (436 to 448) | 115 (100 to 187) |
| Downloaded for each restore, MiB | 129 (108 to 132) | 678 (418 to 785) |
| CPU of agent and VM for each restore, s | 2.4 (2.1 to 2.5) | 4.7 (3.2 to 6.5) |

The store sends d8eb9020 about 660 MB/s on average, of its limit of 750. Many sessions return before their eviction ends, so the
same schedule gives about a quarter as many cold resumes at the median, and the two columns do not describe the same returns. The costs for each restore include
the evictions that a return ended.

The binding of a return during an upload takes up to 1.0 s, which equals the [wait on a draining host](../docs/storage.md#drains).
The wait of 5.1 s for a binding was in the quiet run.
