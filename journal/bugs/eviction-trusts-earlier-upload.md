# An eviction trusted the packs of an earlier upload

**Found by** `swarm`, in 2 of 5,000 seeds, in a sweep by a model that wrote none of the code.

**How it showed.** P2 `good_copy_not_saved`. An eviction stored its final snapshot, and the host's lease expired before
that was recorded. A pack of it was then damaged. When the host returned, the new eviction reported the old upload as
its final snapshot, and the VM with the only good copy was destroyed. In one seed that upload was a rewrite.

**Cause.** The read-back omits the final upload's own packs, and a rewrite has none, because those packs were just
written. But an upload stays the VM's latest state for as long as the VM is frozen, which can span any outage.

**Fix.** An upload that began before the present eviction is recorded as a checkpoint. The eviction's own upload then
inherits its packs, and reads them back. The last upload of a VM that has exited still counts as final. Adding the old
upload's packs to its read-back was rejected: a damaged rewrite would need a second way to be replaced.

**Cost.** One more upload without pages, one commit, and a read of the earlier upload's packs, only in that case.

**Tests.** `eviction_rewrites_a_damaged_pack_of_the_unrecorded_upload_of_an_earlier_eviction` and
`upload_of_an_earlier_eviction_is_final_only_if_its_vm_has_exited`.
