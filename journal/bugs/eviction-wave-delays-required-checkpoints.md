# A wave of evictions delayed the checkpoints that `max_unsaved_age` requires

A model that wrote none of the code found it on real processes.

**Symptom.** While 16 idle evictions shared 8 MB/s, a sandbox that rewrote one page lost 48 to 70 s of writes.

**Cause.** Such a checkpoint had the lowest priority, which gets a slot only while under a quarter of the window is in use.

**Fix.** An upload on which a deadline depends has [a reserved quarter of the window](../unsaved-work.md#ranking). The script now loses 10 s.

**Tests.** `store/eviction_wave_exceeds_max_unsaved_age`; `orderings/unsaved_age.rs` with `r23_upload_ignores_deadline`, for a wave of evict calls.
