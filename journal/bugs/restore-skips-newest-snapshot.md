# A restore skipped an unreadable newest snapshot, which was then collected

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** After five corrupt reads of one manifest, or with one pack missing for a while, the
session resumed from an older snapshot, and the newest was deleted. Without an older one the session was
dead or unknown for good.

**Cause.** The search continued with the next older manifest, and its result replaced the record without a
comparison of ids.

**Fix.** Only the newest manifest counts, and it never replaces a newer record. If it is unusable it is
recorded as corrupt with a pending verification. The key holds half of the hash, so an unread manifest gets
a truncated digest, which the verification completes.

**Cost.** If an unrecorded newest snapshot is damaged for good and its VM is lost, the session is dead
although the saved one is intact.

**What failed, or was guessed wrongly.** The simulator showed a case that no search can handle: the newest
manifest is itself missing from the listing, and the backup does not know it. Its packs look like an upload
that did not end, and refusing those would kill every session whose host crashed during an upload. The
manual states it as an assumption, and the simulator truncates manifests during a recovery instead of hiding
them.

**Tests.** `older_snapshot_never_replaces_the_recorded_one`,
`newest_snapshot_that_lacks_a_pack_is_corrupt_until_it_is_verified`,
`unreadable_manifest_is_recorded_and_completed_by_a_later_read`; the cases
`recovery/restore_collects_skipped_snapshot` and `recovery/corrupt_reads_during_restore_lose_sessions`.
