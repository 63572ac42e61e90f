# What the fixes since 9804ebf cost the main job

Each row is the median and the range of three runs that alternated with 9804ebf, by the method of docs/benchmarks.md.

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
