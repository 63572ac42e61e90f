# An import destroyed a migration's destination, the only copy of acknowledged writes

Found by a model that wrote none of the code, on real processes (`operations/import_destroys_migration_destination`). **Lost data, before any consent.**

**How it showed.** The destination's agent crashed just after it had reported the restore, so its VM was activated and the source was destroyed, but the VM never ran.
After an import the session had its earlier snapshot.

**Cause.** An agent reported each VM that had never run as `Disposable`. That was true before migrations. A recovery that abandons a timeline took the same path.

**Fix.** The destination writes `handover.json` before it reports its restore, and the next agent reports such a VM as `Received`. It is adopted, but ranks
below its source: see [the decision](../recovered-destinations.md). A destination without that file has only a part of the rounds, and stays disposable.

**Cost.** One small file write, without a sync, while the source is frozen; if it fails, the migration is aborted. It needs rules version 6, in the backup too.

**Tests.** `crates/testing/sim/tests/recovery/destinations.rs`, with the planted bugs `r34_recovery_destroys_destination` and `r34_recovery_saves_aborted_destination`.
