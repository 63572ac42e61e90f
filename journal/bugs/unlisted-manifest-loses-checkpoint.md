# A manifest that one listing omitted was collected after the restore

Found by a model that wrote none of the code, testing restores and lost logs.

**How it showed.** The listing during a restore lacked a checkpoint's manifest, and its VM was lost. The session
continued from the older snapshot, and the newer one was collected.

**Cause.** The recovery listed each session once, and nothing looked again before the choice became irreversible.

**Fix.** The resume that accepts a recovered session, or finds it dead, lists its objects again, and
`RecordLateSearch` records a newer manifest of the lost cluster. For one that both listings omit, see
`twice-unlisted-manifest-loses-checkpoint.md`.

**Cost.** One listing for the first resume of each recovered session, which gets 503 while the store fails.

**Tests.** `rollback_finds_the_manifest_that_the_search_did_not_list`, also with the planted bug
`r14_rollback_trusts_first_listing`; the case `recovery/unlisted_manifest_loses_checkpoint`.
