# A replica searched a copy of the bucket, and rolled back past a checkpoint

**Found by** a model that wrote none of the code, looking for the mistake of `replica-verifies-copied-bucket.md` elsewhere.

**How it showed.** The disks of all replicas were rolled back, so the log lacked a checkpoint, and its host was lost. A follower
with the endpoint of an older copy of the bucket accepted the rollback, and the read returned the data before the checkpoint.
In the simulator such a replica also ended the check for lost commands, although the original had a start hint that showed the loss.

**Cause.** These searches required only the marker, which a copy has too.

**Fix.** The listing of one session, the comparison of the start hints and the leader's search of the store also require a
recorded address or a challenge. The search of a restore is unchanged, because it follows a new store id.

**Cost.** None for a replica whose address is recorded. One with a copy answers such a rollback with 503, and also each create
or resume from a restart of all replicas until the end of that check. While it leads, the check does not end, so the others
list the session for each of these requests, and no abandoned template build is deleted.

**Tests.** `replica_with_a_copy_rolls_back_past_no_unrecorded_checkpoint`, `replica_with_a_copy_hides_no_start_hint`; the case
`recovery/rollback_searches_copied_bucket`. The hidden start hint was not repeated on real processes.

**Wrong guess.** The first version of the case got 503 without the fix, because the older snapshot had been collected. It is now
the VM's base.
