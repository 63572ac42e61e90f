# Stale pins kept recent sessions out of the cache

- **Found by** a model that wrote none of the code, at 32 times the reference's returns: two minutes later 0.5% of the returns hit the cache. `limits/stale_pins_keep_recent_sessions_uncached` repeats it.
- **Cause:** the scrub polled every 2 s and had the lowest priority. Once it fell behind, the cache evicted the newest files, whose evictions then needed read-backs. Those starved the scrub further, and cached nothing.
- **Fix:** evictions wake a scrub of their own, which precedes background loads and, while slots last, read-backs. A read-back fills the cache ([design](../scrub-priority.md)).
- **Tests:** the simulated `workloads/resume/overload.toml`, and `urgent_scrub_frees_up_to_half_of_a_small_cache`.
- **Cost:** evictions wait for the scrub on a full link, and read-backs write to the disk.
