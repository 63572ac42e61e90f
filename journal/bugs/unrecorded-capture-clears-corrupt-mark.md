# An unrecorded capture cleared the corrupt mark, and a rollback destroyed the only good copy

**Found by** a sweep of the simulator: `swarm` seed 29217 of a454e24, P2 `good_copy_not_saved`.

**How it showed.** A host stored a capture and went away before it was recorded. The saved snapshot, whose packs the
capture inherits, was then found corrupt, and the replicas restarted and noted the capture. A client accepted a rollback.
In the directed test the replacement VM became active, and the read of a saved page never returned.

**Cause.** A rollback to a `corrupt` snapshot is refused, which keeps the VM for its host's return. But the rollback first
records the capture with `RecordLateSearch`, which marked it only `suspect`. A lazy restore then succeeds without reading
the damaged pack, and that retires the VM that holds the intact pages.

**Fix.** The capture of a corrupt parent is recorded as `corrupt`, with a request for its verification. The resume waits
for that, and continues if the capture reads intact.

The check was also wrong: it took every new snapshot of a damaged parent for a rewrite. It now exempts a late search only
if the capture keeps the parent's mark. The seed still fails with the new check and without the fix.

**Cost.** Such a rollback waits for one read of the whole snapshot.

**Test.** `rollback_to_an_unrecorded_capture_of_a_corrupt_parent_keeps_the_vm_until_it_reads_intact`. It was not
repeated on real processes.
