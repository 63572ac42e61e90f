# A running VM was not saved during its rewrite

A model that wrote none of the code found it on real processes.

**Symptom.** After a report of damage to a template of 96 MiB, on an intact store of 3 MB/s, the host's death lost 27 s of writes with a `max_unsaved_age` of 8 s.

**Cause.** A rewrite loaded all missing pages, and then stored all pages in one upload. A VM has one upload at a time, and coordinators record no ordinary checkpoint over a suspect parent.

**Fix.** A running VM rewrites in parts. Each is a checkpoint with some of the unchanged pages, which coordinators record as `incomplete`; the last is reported as full. The missing pages load beside the parts.
The first part has 2 MiB of unchanged pages. Each later one is sized from its predecessor to take a quarter of the age, grows at most fourfold, and has at least half as many unchanged as changed pages.
The saved manifest shows which pages are left. Damage that the host finds meanwhile restarts the rewrite. No message or transition has changed.

| Alternative, not built | Why not |
|---|---|
| Load in the background, then rewrite at once | The upload alone needs 33 s at the rate of the case |
| Interrupt the rewrite for each checkpoint, and reuse its packs | The checkpoint's record makes those packs collectable, and reuse downloads them |
| Report the last part as `incomplete` too, and let the verification clear it | Each checkpoint restarts the verification, so a slow one would never end |

The first version counted all parts as one round of a drain's pre-copy, also if they failed. `disk/lost_unsaved_page_with_damaged_copy_blocks_drain` then never ended.

**Downloads inside a part.** On a full disk a part first read its parent's manifest and its missing pages from the store. The leader's scrub of the archive sends many reads at once, and took most of the simulated store's 4 KiB/s.
One part then took 20.6 s instead of 8.5 s, and the ordering test found a write unsaved for 30.09 s of 30 s.
The host now keeps the previous part's manifest in memory, and reads the missing pages before the capture. A part waits for them, or for the load, for an eighth of the age in total, and otherwise goes without them. The wait counts as part of its duration.
On 24 seeds of that test the oldest write is 16.1 s old at most, and the rewrite takes 505 to 519 s of the test's 600 s.
Smaller parts were not tried, since even the read of the manifest took 5.3 s. A slower scrub would not help against other downloads. Reading the next pages during the upload would shorten the rewrite, and is not built.

**Cost.** Each part stores the changed pages again, commits a record and requests a verification. The session shows `incomplete` until the last. A VM without disk space for its missing pages holds up to 32 MiB of them in memory, outside the engine's budgets. The case's rewrite ends after 52 s, beside its loads and verifications.

**Limits.** The last part lists the earlier packs and does not read them, as no rewrite reads its own. So it also clears a `corrupt` verdict about inverted bytes in one of them, until the next read.
A rewrite that starts while the VM is frozen or migrating, has a lost page, or cannot read its parent's manifest is still one upload, also if the VM serves meanwhile.
Each part waits for the record of its predecessor, and a host with grants [saves nothing meanwhile](partition-during-rewrite-stops-saves.md) if only the archive is late.

**Tests.** `lifecycle/rewrite_exceeds_max_unsaved_age`; `orderings/rewrite_parts.rs` with `r23_rewrite_suspends_age`; `machines/checkpoints.rs`.
The VMs of `swarm` are smaller than one part. `cargo test --test swarm -- --ignored` runs 600 seeds that have damage with parts of 1 to 4 pages: all passed, and 75 split a rewrite.
