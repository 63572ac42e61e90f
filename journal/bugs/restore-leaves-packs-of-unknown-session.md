# After a restore, the packs of a never saved session could not be deleted

Found by a model that wrote none of the code, following up the leads of earlier tests.

**How it showed.** DELETE gave 404, and no sweep removed them.

**Cause.** The search made no record for an id without a manifest.

**Fix.** Such an id gets a `dead` record.

**Tests.** `session_that_has_only_packs_can_be_deleted`; the case
`recovery/restore_leaves_packs_of_unknown_session`.
