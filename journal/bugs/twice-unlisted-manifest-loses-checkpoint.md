# A manifest that every listing omitted was lost after a restore

Found by the model that wrote the fix in `unlisted-manifest-loses-checkpoint.md`. Another model showed it on real processes.

**How it showed.** Listings omitted a checkpoint's manifest during the restore and at the rollback, and its VM was lost. The
session continued from the older snapshot, and the newer one was collected.

**Cause.** A manifest's key contains its hash, so only a listing could find it.

**Fix.** Each upload also writes that key to `hints/snapshots/SESSION`. The rollback reads the hint, and uses a newer manifest that
a GET finds. The two PUTs are concurrent, so the hint also names the parent, in case the VM is lost between them.

**Cost.** One small PUT for each upload, which must succeed too, one object for each session, and one GET at the rollback. A late
PUT can bring back an earlier hint, which leaves the listings as the only evidence.

**Rejected.** Refusing the rollback while newer packs have no manifest: after an unfinished upload nothing would end that.

**Tests.** `rollback_finds_a_manifest_that_no_listing_shows_unless_it_was_never_stored`, also with the planted bug
`r14_rollback_trusts_listings`; `delete_removes_the_hints_about_its_session`; the case
`recovery/twice_unlisted_manifest_loses_checkpoint`.
