# A restarted agent replaced a VM whose activation the log had lost

Found by a model that wrote none of the code, testing the fix of `lost-log-forgets-activation.md`.

**How it showed.** All replicas' disks went back to a moment at which a session was `resuming`. Its agent had died within 250 ms of the
VM's start, and registered while the store failed. The VM was destroyed, and the session silently returned to its older snapshot.

**Cause.** An agent with a log position did not have to wait for the check of the store. But that position is written in the
background, so it can precede the activation.

**Fix.** A position can show a loss, and never rules one out: such an agent waits too. The replica also looks for the host's starting VMs
only after a read barrier, since its state can lack them just after its start. A drain had the same gap.

**Cost.** If all replicas and an agent restart during a store outage, and that host has a starting VM, the agent gets 503 until the
store returns. The host's other VMs serve nothing during that time. Its lease is not degraded meanwhile.

**Failed attempt.** With that alone, an outage longer than `host_lost_timeout` made the host `lost` as soon as the check ended, which could
precede the agent's next attempt. A delay of 10 s for `lost` [was not enough](refused-agent-expires-at-once.md).

**Tests.** `starting_vm_that_has_run_is_not_replaced` with `StalePositionInStoreOutage`,
`host_whose_registration_waits_for_the_store_is_not_declared_lost`; the case `recovery/stale_log_position_skips_restore_check`. The order of the barrier has no test.
