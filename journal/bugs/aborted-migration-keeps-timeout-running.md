# An aborted migration does not restart a timeout that deletes

Open. Found by a model that tested the core on real processes.

**How it showed.** A session with `delete_on_timeout` and a timeout of 8 s migrated to a paused host. It was deleted within a second of the abort, 10 s later, although the manual says that a migration restarts the timeout.
The VM could have been used throughout, and was not.

**Cause.** `get_idle_deadline` in the lifecycle's `vm/mod.rs` excludes only the last round, in which admission is closed. The host withholds its idle report during the earlier rounds, and sends it at the abort.

**Options.** None was built. The source could restart its count when its migration ends.

**Test.** The case `lifecycle/aborted_migration_keeps_timeout_running`, an expected failure.
