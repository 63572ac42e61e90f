# An unconfirmed former bucket decided which of two VMs was destroyed

Found by a model that wrote none of the code, testing the adoption of VMs after a restore without hosts.

**How it showed.** After a move and a restore, a client accepted VM 1 of a session, gave up VM 2 on a host that was off, and wrote.
The next restore had the former bucket. When both hosts returned, a rollback got 503, but VM 1 was destroyed, in either order of
their reports. After the restore with the right bucket, the session lacked the write that had reached that surviving VM.

**Cause.** The adoption prefers the higher VM id, unless the hint of a rollback has discarded that VM. Only the new bucket had the
hint. [The earlier fix](unconfirmed-store-takes-surviving-vms.md) kept a VM from being retired by its own snapshot, but not by
another VM or by a snapshot that the search had found.

**Fix.** While the store is unconfirmed, the adoption retires only a VM that its host reports as disposable. One that seems
superseded stays unassigned, and one that would replace the adopted VM is awaited, which blocks the rollback while its host holds a
lease. Hosts repeat their reports, so both are decided after the confirmation.

**Rejected.** Adopting the newer VM and dropping the older one's assignment: an agent keeps following an assignment that was
removed, so it would not report that VM again.

**Cost.** If the older VM is reported first, the newer one's upload starts only after the confirmation, which an `expired` host
delays by `--suspect-timeout`. The loss of its host meanwhile loses its unsaved writes. Superseded VMs take capacity until then.
[A later fix](older-vm-delays-save-of-newer-vm.md) adopts the newer VM at once.

**Tests.** `search_of_an_unconfirmed_store_supersedes_no_vm`, and the case `operator/unconfirmed_store_retires_accepted_vm`.
