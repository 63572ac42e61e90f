# A rollback within a dead host's lease discards the upload of its adopted VM

Found by a model that wrote none of the code, testing rollbacks and the adoption of VMs after a restore.

**How it showed.** After a restore, a host stored a surviving VM's snapshot, and lost its disk before that was recorded. A rollback
within the VM's lease got 503. The next one, after the expiry, resumed the older snapshot, without a write that had reached the
store. A client that waited for the expiry got that write.

**Cause.** The first request accepts the VM, which still counts as leased, and `accept_adopted_vm` clears `is_unverified`.
`prepare_recovered_session` then searches the store for no later rollback.

**Fix.** The search before an acceptance also reads the uploads of a leased adopted VM, and `record_late_search` notes the newest as
the session's unrecorded capture. A later rollback records that capture, as after a lost log.

**Cost.** The acceptance reads one more manifest. As after a lost log, a noted capture is skipped if it is unreadable or incomplete,
and does not revive a never-saved session whose VM is reported to have exited.

**Tests.** `late_search_records_the_upload_of_an_adopted_vm_once_that_vm_is_not_leased`, and the case
`operator/early_rollback_ignores_adopted_upload`, also with `--confirmed` and `--unsaved`.
