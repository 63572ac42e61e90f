# Consecutive migrations prevented checkpoints

A probe of the [final audit](../final-audit.md) found it.

**Symptom.** With a `max_unsaved_age` of 4 s and a healthy store, a session in use stayed unsaved for all 40 s of 23 migrations, and for 94 s of ten slower ones.

**Cause.** The destination inherits the writes' age and starts a checkpoint at once, but the next migration stopped that upload.

**Fix.** A checkpoint that one migration has delayed [precedes the next transfer](../unsaved-work.md#migrations). The case's longest unsaved time is now 3 s, in 20 migrations.

**Tests.** `operator/consecutive_migrations_prevent_checkpoints`; `orderings/unsaved_age.rs` with `r23_migrations_cancel_checkpoints`.
