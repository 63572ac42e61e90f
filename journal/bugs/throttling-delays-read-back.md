# A read-back stays slow after the store stops throttling

**Found by** a sweep of the simulator: `swarm` seed 62012671 of 6bef542a, P4 `not_settled`.

**How it showed.** The store answered 503 until all faults ended. Three evictions then began on one host. Their snapshots
were saved at once, but two read-backs took 26 s each, and the third had not ended at the settling bound. Nothing is lost.

**Cause.** 503s raise the interval between a host's bulk reads to at most 1 s. It falls only with time, to half after 15 s,
however many reads succeed. The settling bound counts bytes, and has no term for this. The test shows it with 1,024 packs: that
eviction ends within 25 s after the bound, and within the bound without the 503s. The seed's requests were not counted, so a
second cause is not excluded there.

**Fix.** The interval also halves after each 8 bulk reads and 2 s without a 503.

The risk was more load on a store that keeps throttling. The detailed size of `idle-wave`, with 28 GETs a second for each prefix and four times
the returns, shows no cost. It is overloaded either way: about 100 evictions have not ended at the settling bound in all four runs.

| Recovery | Cold resume p50, seeds 0 and 1 | Missed resumes, of 453 and 440 | Missed requests |
|---|---|---|---|
| With time only | 0.22 s, 0.34 s | 46, 44 | 892, 984 |
| **Also with successful reads** | 0.19 s, 0.25 s | 33, 30 | 884, 939 |

**Test.** `eviction_ends_within_the_settling_bound_after_store_throttling`.
