# An aborted migration does not restart a timeout that deletes

Found by a model that tested the core on real processes.

**How it showed.** A session with `delete_on_timeout` and a timeout of 8 s migrated to a paused host. It was deleted within a second of the abort, 10 s later, although the manual says that a migration restarts the timeout.
The VM could have been used throughout, and was not.

**Cause.** `get_idle_deadline` in the lifecycle's `vm/mod.rs` excludes only the last round, in which admission is closed. The host withholds its idle report during the earlier rounds, and sends it at the abort.

**Fix.** The source records when its migration ends, and a timeout that deletes counts from then. It does not set `last_activity`, which would also make a drain take the VM for a busy one.

**Test.** `migration_that_is_aborted_before_its_last_round_restarts_the_timeout`, and the case `lifecycle/aborted_migration_keeps_timeout_running`.
