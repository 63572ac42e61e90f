# Scaled pages overstate a return whose data is partly cached

The medians agree again, but the slowest returns do not. It affects only simulated figures. The comparison of page sizes allows 20%. Its workload of 48 MiB on two hosts exceeded that once the installs of cached packs were deferred,
and became the expected failure `fine_pages_agree_with_real_pages_on_a_partly_cached_session`, with the same limit, workload and seed.

| Median of ten changing returns, ms | Real pages | Pages of 128 KiB |
|---|---|---|
| d3c6a4d8, seed 1 | 111 | 113 |
| 324691e7, seed 1 | 104 | 131 |
| bbe16dc8, seed 1 | 106 | 133 |
| The same, seeds 2 to 5 | 94, 101, 115, 95 | 135, 116, 117, 111 |

The restores take the same time. The first answers differ: 18 to 129 ms with real pages, and 16 to 399 ms with scaled ones, which suggests more faults from the store. The first guess, that a fault's
run of frames is larger with scaled pages, explains under a millisecond for each fault. The cause was not found. Stable returns agree within 3%, and the workload of 192 MiB on 24 hosts within 11%.

## The medians agree again

The expected failure left its range of 1.0 to 1.5: the ratio is 0.91. It is an ordinary test again, with the same limit, workload and seed. The model did not change.

| Ten changing returns at 6898eb50, ms | Seed 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Median, real pages | 103 | 91 | 86 | 99 | 90 | 108 | 93 | 101 |
| Median, pages of 128 KiB | 94 | 101 | 97 | 112 | 107 | 103 | 103 | 109 |
| Slowest, real pages | 182 | 115 | 124 | 141 | 126 | 173 | 146 | 170 |
| Slowest, pages of 128 KiB | 459 | 353 | 146 | 165 | 360 | 141 | 179 | 378 |

The session is still partly cached: seed 1 downloads 140 MB with real pages (138 at 6fcb6894) and 137 MB with scaled ones (149), and four of its ten scaled first answers take over 60 ms.
The other six take 13 to 17 ms, so the median depends on how many answers are slow. Two of them fell from 156 and 120 ms to 16 and 15 between ef3a7ff7 and 92f8da44, which lowered the scaled median
from 132 to 94 ms. No other seed's moved by more than 6 ms there, and the real one of seed 1 moved by 1 ms. That range changes the promotion of loads and the bulk window; it was not bisected.

**What remains:** on four of the eight seeds the slowest scaled return takes 2.2 to 3.1 times the real one. That of seed 1 is a series of faults from the store. No test bounds this, and its cause is not known.
