# A delayed DELETE could remove the snapshot that a restore had chosen

Found by a model reading the code; it was a stated assumption.

**How it showed.** Not seen on processes. With the old rule, the simulator deletes an object that is newer
than the saved snapshot in 5 of 100 runs, and a restore chooses the newest manifest.

**Cause.** A retired VM's unrecorded snapshot was collected at once. Nothing fences a DELETE, so it could
follow the search, after which the older, saved snapshot was garbage too.

**Fix.** Objects that are newer than the saved snapshot are kept until the next snapshot or the delete. So
every DELETE names only objects that no later search can choose.

**Cost.** A session whose VM was lost during an upload keeps that upload's objects until it is saved again
or deleted.

**What failed, or was guessed wrongly.** Deleting such a manifest before its packs only narrowed the window.
A marker for each discarded capture would keep the old bound on garbage, but needs a new kind of object that
the search, the collector and uploads all honor. It was not built.

**Tests.** `unrecorded_objects_are_kept_until_a_newer_snapshot_is_saved`; the planted bug
`r16_collects_newest_capture`. The simulator's leak check allows these objects, and `newest_capture_deleted`
requires them.
