# A region version stopped all replicas

- **Found by** a model that wrote none of the code, with `region/region_version_overflow_stops_replicas`: `cell add` panicked in `apply`, and again at each start.
- **Cause:** version 2^64 - 1 was accepted and then incremented. The number of a 256th member overflowed too.
- **Fix:** counters saturate, so such a log replays, and a version above 2^62 is refused. A region that has that version already cannot pass on a change of its URLs.
- **Tests:** `extreme_numbers_do_not_panic` replaces each number in 18 commands, and applies all of them afterwards; `region_beyond_the_limits_is_refused`.
