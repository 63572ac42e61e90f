# After a restore, one host that was off kept other hosts' snapshots unrecorded

Found by a model that wrote none of the code, testing the fix of `unconfirmed-store-takes-surviving-vms.md`. A regression of that fix.

**How it showed.** A backup was restored with the cluster's only bucket while the agents were stopped. One host returned and
uploaded its surviving VM, and the other stayed off. The session stayed `evicting`, and a shutdown of its host did not end in
30 s. That host was then lost for good. The rollback used the older snapshot, although the store had the newer manifest (O4).
After a reboot that kept the host's disk, the rollback had the write.

**Cause.** `confirm_store_for_adopted_vms` waited while any host was `expired`, which lasts for `--host-lost-timeout`, and
`remove_foreign_snapshots` drops the report meanwhile. The rollback's `search_recovered_session` ignores manifests of
incarnations after the restore, because it expects their hosts to report them.

**Fix.** An `expired` host delays the confirmation by at most `--suspect-timeout` (2 s at least) from the first VM. That is the
time that the recovery gives hosts to report.

**Rejected.** No wait at all: of hosts that start together, one that a move has overlooked could confirm the former bucket alone.

**Cost.** With the former bucket, a host that knows of the move must start within that timeout of an uninformed one that has a VM.
Otherwise the [open variant](uninformed-hosts-confirm-former-bucket.md) occurs, as it already did after any client's create.

**Open.** A host that is lost for good between its upload and the confirmation still leaves a manifest that the rollback ignores.
Untried: let that search accept the manifests of the adopted VM once its host has no lease or no longer has the VM.

**Test.** The case `operator/expired_host_blocks_save_after_restore`, `operator/host_loss_before_store_confirmation` for the open part, and
`expired_host_delays_the_save_of_a_surviving_vm_by_the_suspect_timeout`.
