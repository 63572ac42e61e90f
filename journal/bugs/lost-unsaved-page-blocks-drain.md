# A lost unsaved page whose older copy is damaged blocks the drain

Found by a model that wrote none of the code, testing the repair of lost pages.

**How it showed.** The session stays `evicting`. Before pages were repaired it turned `dead` within 3 s and lost all its unsaved work,
so the repair stays.

**Cause.** The repair waits for a copy that cannot match, and no rollback is offered while a rewrite is required.

**Fix.** The eviction gives up as in `bad-sector-blocks-first-eviction.md`: the session is `dead` with `vm_unsavable`, and a resume
returns to the VM. Ending the VM without reading the store was rejected. It would destroy all other unsaved work, while there is no
snapshot to roll back to.

**Tests.** `eviction_gives_up_and_keeps_a_vm_whose_lost_unsaved_page_has_a_damaged_copy`, and the case
`disk/lost_unsaved_page_with_damaged_copy_blocks_drain`.
