# After a restore, one host that was off kept other hosts' snapshots unrecorded

Found by a model that wrote none of the code, testing the fix of `unconfirmed-store-takes-surviving-vms.md`. A regression of that fix.

**How it showed.** A backup was restored with the cluster's only bucket while the agents were stopped. One host returned and
uploaded its surviving VM, and the other stayed off. The session stayed `evicting`, and a shutdown of its host did not end in
30 s. That host was then lost for good. The rollback used the older snapshot, although the store had the newer manifest.
After a reboot that kept the host's disk, the rollback had the write.

**Cause.** `confirm_store_for_adopted_vms` waited while any host was `expired`, which lasts for `--host-lost-timeout`, and
`remove_foreign_snapshots` drops the report meanwhile. The rollback's `search_recovered_session` ignored manifests of
incarnations after the restore, because it expected their hosts to report them.

**Fix.** An `expired` host delays the confirmation by at most `--suspect-timeout` (2 s at least) from the first VM. That is the
time that the recovery gives hosts to report.

**Rejected.** No wait at all: of hosts that start together, one that a move has overlooked could confirm the former bucket alone.

**Cost.** With the former bucket, a host that knows of the move must start within that timeout of an uninformed one that has a VM.
Otherwise the [open variant](uninformed-hosts-confirm-former-bucket.md) occurs, as it already did after any client's create.

**Second fix.** A host that was lost for good between its upload and the confirmation still left a manifest that the rollback
ignored. The search and `record_late_search` now accept the captures of adopted VMs while the session has no leased VM
(`is_capture_recoverable`). The search confirms the store before it records anything, or a refused rollback would record a
snapshot that only a former bucket has.

**Cost of the second fix.** As with any newest manifest after a restore, an unreadable or incomplete one blocks the rollback until
it reads intact or its VM returns. The older snapshot is not used.

**Tests.** The cases `operator/expired_host_blocks_save_after_restore` and `operator/host_loss_before_store_confirmation`,
`expired_host_delays_the_save_of_a_surviving_vm_by_the_suspect_timeout`,
`late_search_records_the_upload_of_an_adopted_vm_once_that_vm_is_not_leased`,
`rollback_uses_the_upload_of_a_host_that_was_lost_before_the_store_confirmation` and
`rollback_does_not_record_an_upload_to_an_unconfirmed_former_bucket`.
