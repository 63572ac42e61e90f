# Scaled pages overstate a return whose data is partly cached

Open; it affects only simulated figures. The comparison of page sizes allows 20%. Its workload of 48 MiB on two hosts has exceeded that since the installs of cached packs are deferred,
and is now the expected failure `fine_pages_agree_with_real_pages_on_a_partly_cached_session`, with the same limit, workload and seed.

| Median of ten changing returns, ms | Real pages | Pages of 128 KiB |
|---|---|---|
| d3c6a4d8, seed 1 | 111 | 113 |
| 324691e7, seed 1 | 104 | 131 |
| bbe16dc8, seed 1 | 106 | 133 |
| The same, seeds 2 to 5 | 94, 101, 115, 95 | 135, 116, 117, 111 |

The restores take the same time. The first answers differ: 18 to 129 ms with real pages, and 16 to 399 ms with scaled ones, which suggests more faults from the store. The first guess, that a fault's
run of frames is larger with scaled pages, explains under a millisecond for each fault. The cause was not found. Stable returns agree within 3%, and the workload of 192 MiB on 24 hosts within 11%.
