# A read-back stays slow after the store stops throttling

**Found by** a sweep of the simulator: `swarm` seed 62012671 of 6bef542a, P4 `not_settled`.

**How it showed.** The store answered 503 until all faults ended. Three evictions then began on one host. Their snapshots
were saved at once, but two read-backs took 26 s each, and the third had not ended at the settling bound. Nothing is lost.

**Cause.** 503s raise the interval between a host's bulk reads to at most 1 s. It falls only with time, to half after 15 s,
however many reads succeed. The settling bound counts bytes, and has no term for this. The test shows it with 1,024 packs: that
eviction ends within 25 s after the bound, and within the bound without the 503s. The seed's requests were not counted, so a
second cause is not excluded there.

**Fix.** Open, and not attempted. A faster recovery changes how all hosts load a throttled store, and needs measurements of a fleet.

**Test.** `eviction_ends_within_the_settling_bound_after_store_throttling`, which is expected to fail.
