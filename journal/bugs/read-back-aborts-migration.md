# A migration was aborted while its source read back

A model that wrote none of the code found it on real processes.

**Symptom.** With 200 MiB that could not be pinned and downloads of 5 MB/s, each `migrate` call failed after 30 s with "no progress".

**Cause.** Only the destination's rounds and reads counted as progress.

**Fix.** Each verified pack counts too. That is safe because the source is now saved during its read-back. A destination whose own restore takes over 30 s, as with `--eager-restore`, is still aborted.

**Tests.** `migration/read_back_aborts_migration`; `a_migration_outlasts_a_long_read_back_and_its_source_is_saved_meanwhile` in `orderings/unsaved_age.rs`.
