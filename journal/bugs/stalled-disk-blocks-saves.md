# A pin on a stalled disk stopped drains and all checkpoints of its host

A model that wrote none of the code found it on real processes.

**Symptom.** A drain of a host with a stalled disk never ended, and the host's death lost 46 s of writes. One session's idle timeout also stopped another's checkpoints.

**Cause.** A pin's sync had no timeout, and held one of the cache's four disk slots. Each upload needs a slot to read its parent's manifest.

**Fix.** The disk counts as stalled while an operation has held a slot for 3 s. Uploads then read the store, as they do after 1 s of waiting, and evictions read their packs back.
A plain timeout for each pin was rejected, since a wave queues pins for seconds on a healthy disk. An abandoned operation keeps running and keeps its slot,
so a sync's error is not lost and the blocked threads stay few. A stall is no evidence against a pin.

**Tests.** `migration/stalled_disk_blocks_drain`, `migration/stalled_pin_blocks_other_checkpoints`; `orderings/unsaved_age.rs` with `r23_save_waits_for_disk`.
