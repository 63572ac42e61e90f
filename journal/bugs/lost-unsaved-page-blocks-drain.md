# A lost unsaved page whose older copy is damaged blocks the drain (open)

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it shows.** The session stays `evicting`. Before pages were repaired it turned `dead` within 3 s and lost all its unsaved work,
so the repair stays.

**Cause, from reading.** The repair waits for a copy that cannot match, and no rollback is offered while a rewrite is required.

**Not tried yet.** Skip the store for a page that was written since the newest stored snapshot.

**Test.** The case `disk/lost_unsaved_page_with_damaged_copy_blocks_drain`. `swarm` never combines the two faults.
