# An incomplete snapshot over an unreadable pack gets no verdict

**Found by** the model that fixed `unreadable-pack-blocks-rewrite.md`. Another model then showed it on real processes.

**How it showed.** MinIO reported bit rot in a pack of which the VM held a part. After the eviction the session stayed `idle` and
`incomplete` for the 240 s of the longest run, and a read of its disk got no answer in 10 s.

**Cause.** A coordinator reaches no verdict on an object whose reads keep failing.

**Fix.** When the verification of an `incomplete` or `corrupt` snapshot has stalled once, its retry uses the hosts' rule: an object is
damaged if its reads keep failing while the store supplies the cluster's marker. A peer that reads the snapshot overrules that.
A host has then already failed to load those pages. The verdict deletes nothing, and the next successful read revokes it.

A verdict from failed reads for every snapshot stays rejected, since it would make sessions `dead` on one node's evidence.

**Cost.** The snapshot's intact pages are unreachable while it is `dead`, as with any other corrupt pack. Such a retry holds its slot
for the length of a store outage.

**Tests.** `incomplete_snapshot_is_corrupt_while_the_store_cannot_return_its_inherited_pack`, and the case `data/incomplete_snapshot_gets_no_verdict`.
