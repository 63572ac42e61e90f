# A host without a recorded inventory skipped the check for a lost activation

Found by a model that wrote none of the code, testing the fixes of the lost-log check.

**How it showed.** All replicas' disks went back to a moment between an agent's registration and its first inventory, with a VM
starting on that host. The host lost its disk, and its next agent registered while the store failed or was slow. The session silently
returned to its older snapshot.

**Cause.** The first agent after an upgrade need not wait for an unusable store. The test for an upgrade was the absence of an
inventory, but each registration clears the inventory.

The same exemption applied after 1 s, also to a store that worked. A rollback to a moment before an upgrade therefore lost a checkpoint
when each GET took 3 s.

**Fix.** No agent is exempt.

**Failed attempt.** The first fix kept the exemption for an incarnation of an earlier release while the replica reported its store as
failing. A rollback to before the upgrade then lost a checkpoint during an outage of 30 s.

**Cost.** After an upgrade, a host with a starting VM serves none of its VMs until the store works, as after any restart of all nodes.
`store_that_has_only_the_marker_of_a_release_is_not_adopted` therefore starts no host;
`upgraded_hosts_without_a_starting_vm_register_while_the_store_is_refused` shows that other hosts do not wait.

**Tests.** `starting_vm_that_has_run_is_not_replaced` with `ErasedHostWithoutInventoryInStoreOutage`,
`upgraded_host_with_a_starting_vm_waits_for_a_slow_store`; the cases `recovery/missing_inventory_skips_restore_check` and
`recovery/upgrade_skips_restore_check`.
