# A lost page that could not be repaired blocked its eviction for ever

Suspected by the model that added the repair, and by one that wrote none of the code, from reading it. Both forms were then reproduced.

**How it showed.** The session stayed `evicting`, and no rollback was offered, if a rewrite was required and a lost page
either had a damaged saved copy, or was refused by the disk beyond the limit on pages in memory.

**Cause.** A rewrite read every page that was ever installed from the VM. A rollback is not offered while a rewrite is
required, because the saved snapshot may be corrupt.

**Fix.** The rewrite treats a page whose repair has failed as a missing one, if it is unchanged since the parent. It reads the
page from the cache or the store, and otherwise inherits it. The unsaved work is then stored, and putting the object back
repairs the session. To tell which pages are unchanged, it takes an incremental capture and adds the clean pages. A refused
repair also asks the cache for space. The simulator's monitor no longer counts a lost page as one that the VM holds.

Offering the rollback instead would have destroyed the unsaved work in exchange for a corrupt snapshot.

**Tests.** `eviction_saves_the_work_of_a_vm_whose_lost_page_has_a_damaged_copy`, and the cases
`disk/lost_page_with_damaged_copy_blocks_eviction` and `disk/unwritable_lost_pages_block_eviction --rewrite`.
