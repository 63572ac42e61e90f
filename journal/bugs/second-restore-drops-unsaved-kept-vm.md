# A second restore drops the kept VM until its next capture is saved

Found by a model that wrote none of the code, testing the fix of `second-restore-prefers-abandoned-vm.md`. It predates that fix.

**How it showed.** A rollback continued on an adopted VM while the replicas could not store its hint. The client wrote to that VM, and
the upload that preceded the rollback ended. After a second restore, with both VMs alive, the session had the discarded VM's data.
The lost write was acknowledged, but not saved.

**Cause.** `capture_and_upload` in `crates/data/host/src/vm/transfers.rs` reads `rollback_hint` once, after the capture. The host thus stores
no hint until the next capture, although its PUTs succeed.

**Left open at first.** Untried: let the host store the hint as soon as an assignment has it.

**Test.** The case `recovery/second_restore_drops_unsaved_kept_vm`.

**Closed by the [archived log](../archived-log.md).** A rollback runs no VM before it is archived, so a second recovery replays it. The case passes.
