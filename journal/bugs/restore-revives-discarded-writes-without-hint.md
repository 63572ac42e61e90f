# A restore revived discarded writes if the rollback's hint was never stored

Found by the model that wrote the fix in `restart-revives-discarded-writes.md`. Another model showed it on real processes.

**How it showed.** A cut-off host stored a checkpoint and died. A client accepted the rollback while the store answered reads and
completed no PUT. The new VM exited, all replicas were lost, and an earlier backup was restored. The next rollback started from the
checkpoint that the first one had discarded.

**Cause.** The resume was answered after 1 s without its hint, so only the log held the rollback. The backup, the store and the
running VMs were those of a cluster without that rollback, in which the checkpoint is the newest work and must be kept.

**Fix.** A rollback that starts a VM is unconfirmed from its commit until the log has its VM's first `Serving` report. Both are in the record
already, so no command or stored format changes. Meanwhile the assignment carries the hint, and the host keeps the VM frozen until
it has stored that in `hints/rollbacks/`, or has read the rollback in a replica's `hints/records/`. Resumes wait for the report's
commit, so that no later agent needs the store to serve a rollback that was answered.

**Cost.** No such rollback ends while PUTs fail or its host cannot read the store. The session is then `active`, but its resumes
and guest requests wait. Each rollback takes a marker check, a GET, a PUT and a commit longer. One more field in an assignment.

**Limits.** A GET can show the new `rollback_count` before the store has it. A restore still revives the writes if the store has
lost, hides or cannot read both hints, or if late PUTs have replaced them with earlier values.

| Rejected | Problem |
|---|---|
| Answer only the rollback's own resume with 503 until the hint is stored | Built, and removed. The rollback is committed by then, and any other resume would return its binding. |
| Store the hint before the rollback | Not built. If that rollback never completes and the old VM returns, the hint makes a restore discard that VM's confirmed snapshots. |

**Related fixes.** The replicas write their hint as before (`restart-revives-discarded-writes.md`,
`disconnected-rollback-writes-no-hint.md`), and so do the uploads of a kept VM (`second-restore-prefers-abandoned-vm.md`).

**Tests.** `rollback_is_not_served_until_the_store_has_its_hint`, and the case `recovery/restore_revives_discarded_writes_without_hint`.
That case required an answer to the rollback while no PUT completed, which by the cause above no fix can give. Now, if neither the rollback nor a read
is answered, it lets the hosts write again, but no replica. It still fails without the fix.
`checkpoint_of_an_accepted_older_vm_survives_a_restore_without_the_record_hint` used this bug to get its older VM adopted, and now
removes both hints of its first rollback.

## A rollback that continues on an adopted VM (fixed later)

It was still answered without its hint. Until the hint or that VM's next manifest was stored, a second restore adopted a newer VM that
the rollback gave up. The case `recovery/second_restore_revives_abandoned_vm_without_hint` showed that, and passes since a rollback waits for the archived log.

**Attempt.** The same wait was built for such a VM, and removed. `recovery/restore_reuses_number_of_interrupted_eviction` then timed out:
it accepts an adopted VM whose host cannot reach the store, and an `evicting` session is promised to resume during a store outage.
