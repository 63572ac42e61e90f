# A stalled cache disk still blocks every save of a VM that must rewrite

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `migration/stalled_disk_blocks_rewrite`, showed it.

- **Harm.** The VM keeps acknowledging writes, and is not saved for as long as the stall lasts. The host's death lost 43 s (the whole stall) with a `max_unsaved_age` of 4 s. The host showed `healthy`.
- **Promise.** `max_unsaved_age` (no local disk blocks it for good); storage.md: the checkpoint "does not wait for a stalled cache disk"; R23.
- **Trigger.** The device's writes stall, another session's eviction leaves its pin syncs in the four disk slots, and a rewrite becomes required of a VM that lacks pages. The case calls a template's `report-damage`; the store is intact and fast.
- **Runs.** 2 of 2 fail. Leaving out any one of the stall (`--control`), the eviction or the report passes (1 s lost, one run each).
- **Former release.** Fails too (42 s).
- **Cause.** A rewrite first loads the missing pages (`crates/data/host/src/vm/transfers.rs:143`, `paging/rewrite.rs:80`). Those reads are not of `IoClass::Upload`, so `crates/data/snapshot/src/read/cache.rs:46` waits for a bulk disk slot without limit. a5fe6002 bypasses a stalled disk only for that class, and its detached syncs keep their slots. The rewrite is the VM's only upload, so no checkpoint can replace it.
- **Fix.** `read_unless_stalled` is the one read of the cache for loads and uploads, [until the store's copy proves corrupt](stalled-disk-makes-rewrite-incomplete.md). A stalled disk is a miss for each class that needs a slot. The cost is that background loads use the store during a stall.
- **Tests.** The case; `orderings/unsaved_age.rs` with `r23_load_waits_for_disk`.
