# After an import, two cells disagreed about an id

Found by a model that wrote none of the code, on real processes. A handover names the sessions that the former owner has at that moment, and an import changes those.

| Script | How it showed | Cause |
|---|---|---|
| `region/import_blocks_handed_over_id` | No cell created the id of a lost session | The later cell referred to the imported one, which had no record and referred back. |
| `region/returning_vm_duplicates_id_across_cells` | **Two cells had one id**, and routers served either | The handover lacked a session whose host was away. Its VM's report then added a record without a check of the ownership. |

**Fix.** `cell sync` gives a cell that is not open the ids that later cells have left to it, before it confirms its region. From then on that cell knows all of its ids, so the
report of a VM adds a record only for one of them. Any other VM stays frozen. Both need rules version 6.

A first design stored the number of cells at the import, and refused the ids of later ones. It was not built, because the retained ids answer both questions.

**Cost.** `cell sync` reads each cell once more. The imported cell keeps those ids in memory, deleted ones included. The VM of a never saved session that the backup lacks, and whose id a later cell has taken,
is adopted only after `cell sync`. The first version adopted it at once, so a second import would have duplicated the id again.

**Tests.** `imported_cell_owns_the_id_of_a_session_that_it_has_lost`, and `reported_vm_adds_no_session_whose_id_a_later_cell_has_taken` with the planted bug `r40_reported_vm_claims_foreign_id`.
