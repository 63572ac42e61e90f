# A late tombstone made the next restore delete a live session

Found by a model that wrote none of the code, testing restores and lost logs.

**How it showed.** A delete got no answer before all replicas were lost, and the restore undid it. Its PUT arrived
later. The next restore deleted the session with the work that followed.

**Cause.** A tombstone did not say which cluster wrote it.

**Fix.** A restored cluster writes `SESSION@deleted-FLOOR` beside each tombstone, and `SESSION@live-FLOOR` before a
client's acceptance of a recovered session. The search ignores a tombstone whose floor is below that of such a note
or of an uploaded object. A tombstone without a note has the floor 0.

**Cost.** In a restored cluster, one more small object for each delete and each accepted session. The rollback
needs the store.

**Rejected.** The floor in the tombstone's body: the late PUT could replace the tombstone of a later, acknowledged
delete.

**Tests.** `late_tombstone_deletes_neither_later_snapshots_nor_a_later_vm`, also with the planted bug
`r14_late_tombstone_applies`; `delete_after_a_restore_is_kept_although_a_late_tombstone_replaces_its_own`; the case
`recovery/late_tombstone_deletes_live_session`.
