# The purge of a deleted parent dropped a fork's only copy

- **Found by** a model that wrote none of the code, with `catalog/purge_drops_only_copy_of_shared_pack`: the store had lost a pack, and after the parent's delete the fork was `dead`.
- **Cause:** the host took a pack that no listing showed for a collected one. An upload and a cold restore also removed their session's older files, which a fork can need.
- **Fix:** the host reads the roots' manifests first, and stores a referenced pack again. Uploads and restores remove nothing, so a cache fills sooner.
- **Tests:** `purge_of_a_deleted_parent_repairs_the_pack_that_its_fork_needs`, `parent_that_replaces_a_pack_keeps_it_cached_for_its_fork`. `upload_removes_the_packs_that_it_replaces` asserted the removal, and now asserts that they are evicted first.
