# Repaired damage stalled every migration

A model that wrote none of the code found it on real processes.

**Symptom.** After a pin had repaired a pack, each `migrate` call failed after 30 s, until the next checkpoint.

**Cause.** The source, which had seen the damage, waited for a rewrite that the migration forbade.

**Fix.** The source stores the rewrite first, and its record [restarts the migration](../unsaved-work.md#migrations).

**Tests.** `migration/repaired_damage_stalls_migration`.
