# An empty host's shutdown was not announced

Found by a model that tested the fixes of migrations on real processes.

**How it showed.** After SIGUSR1 to the agent of a host without VMs, the host sometimes stayed `ready`. Drains migrated to it until it was `suspect`, and `fleet status` reported `hosts_silent`.

**Cause.** The agent queued the inventory with `is_shutting_down`, and waited only for its VMs. Without any it exited at once, which raced with the message.

**Fix.** It also waits for the commit of that inventory, and then for any VM that was assigned meanwhile.

**Cost.** One commit. Without a quorum an empty host waits 5 s, and then exits unannounced: it has nothing to lose.

**Test.** `migration/empty_host_shutdown_is_not_announced`: 6 of 30 shutdowns were unannounced before, and none after.
