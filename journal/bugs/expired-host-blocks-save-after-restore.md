# After a restore, one host that was off kept other hosts' snapshots unrecorded

Found by a model that wrote none of the code, testing the fix of `unconfirmed-store-takes-surviving-vms.md`. A regression of that fix.

**How it showed.** A backup was restored with the cluster's only bucket while the agents were stopped. One host returned and
uploaded its surviving VM, and the other stayed off. The session stayed `evicting`, and a shutdown of its host did not end in
30 s. That host was then lost for good. The rollback used the older snapshot, although the store had the newer manifest (O4).
After a reboot that kept the host's disk, the rollback had the write.

**Cause.** `confirm_store_for_adopted_vms` waits while any host is `expired`, which lasts for `--host-lost-timeout`, and
`remove_foreign_snapshots` drops the report meanwhile. The rollback's `search_recovered_session` ignores manifests of
incarnations after the restore, because it expects their hosts to report them.

**Open.** Untried: let that search accept the manifests of the adopted VM once its host has no lease or no longer has the VM.

**Test.** The case `operator/expired_host_blocks_save_after_restore`.
