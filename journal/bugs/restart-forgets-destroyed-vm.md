# An agent restart after a destroy blocked the delete and the drain for a lease

Found by a model that wrote none of the code, testing the lifecycle.

**How it showed.** The VM and its files were gone, but DELETE gave 503 and the host stayed `draining`
for about two minutes.

**Cause.** The destroy removed the only evidence of the exit before its report was committed.

**Fix.** The previous agent's own record proves the exit (`../exit-evidence.md`).

**Tests.** `a_destroy_that_was_not_reported_does_not_wait_for_the_previous_lease`,
`agent_record_proves_an_exit_without_the_files_of_the_vm`, and the case `core/restart_forgets_destroyed_vm`.
