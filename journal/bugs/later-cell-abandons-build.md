# A later cell gives up a build that cell 1 still has

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A tag moved back to a build that cell 2 had removed, and `cell sync`, `cell add` and other templates' builds failed from then on.
So did the repeat of a `cell add` whose partial copy had been swept.

**Cause:** Each cell abandoned uploads for good by its own use, a copy has the upload id of its source, and the first error ended all copies.

**Fix:** A later cell abandons an upload only once cell 1's objects of it are gone. The router refuses a tag for a build that a cell lacks, and one template's failure stops no other.

**Cost:** Every cell stores a build while cell 1 does, and lists its prefix once a minute while it has no use for it.

**Test:** The cases `region/tag_of_removed_build_blocks_region` and `region/interrupted_cell_add_cannot_be_repeated`.
