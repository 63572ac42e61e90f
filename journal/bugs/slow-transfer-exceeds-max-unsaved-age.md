# A migration's transfer stopped all saves

The model that fixed the consecutive migrations named it, and wrote its case.

**Symptom.** With a `max_unsaved_age` of 4 s and requests to the source delayed by 8 s, nothing was saved for the 14 s that the case watches.

**Cause.** The destination restores a fixed snapshot and the driver has one capture at a time, so the transfer excluded checkpoints.

**Fix.** [A due checkpoint interrupts the transfer](../unsaved-work.md#migrations), unless the store is too slow for it.

**Tests.** `migration/slow_transfer_exceeds_max_unsaved_age`; `orderings/unsaved_age.rs` with `r23_migrations_cancel_checkpoints`; `swarm`'s `max_unsaved_age_exceeded`, whose clock now runs during a transfer.
