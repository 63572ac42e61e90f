# A host without a recorded inventory skipped the check for a lost activation

Found by a model that wrote none of the code, testing the fixes of the lost-log check.

**How it showed.** All replicas' disks went back to a moment between an agent's registration and its first inventory, with a VM
starting on that host. The host lost its disk, and its next agent registered while the store failed or was slow. The session silently
returned to its older snapshot.

**Cause.** The first agent after an upgrade need not wait for an unusable store. The test for an upgrade was the absence of an
inventory, but each registration clears the inventory.

The same exemption applied after 1 s, also to a store that worked. A rollback to a moment before an upgrade therefore lost a checkpoint
when each GET took 3 s.

**Fix.** The exemption needs the mark that the switch to rules version 4 puts on the host's incarnation, and a replica that reports
its store as failing. Before that switch no agent is exempt; the leader proposes it first.

**Cost.** After a restart of all replicas, a host with a starting VM and no inventory waits for the store like any other. After an
upgrade, such a host waits for the check, for two failed attempts to use the store, or for one that has lasted 15 s.

**What stays.** The exemption itself loses the write if the disks go back to before the upgrade and the store fails
(`recovery/upgrade_skips_restore_check`). Without it, an upgraded host with a starting VM would serve none of its VMs until the store works.

**Tests.** `starting_vm_that_has_run_is_not_replaced` with `ErasedHostWithoutInventoryInStoreOutage`,
`upgraded_host_with_a_starting_vm_waits_for_a_slow_store`; the cases `recovery/missing_inventory_skips_restore_check` and
`recovery/upgrade_skips_restore_check --slow`.
