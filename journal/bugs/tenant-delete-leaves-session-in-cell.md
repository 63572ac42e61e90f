# A tenant is deleted while another cell creates its session

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A create in cell 2 got 201 while cell 1 deleted the tenant. `cell sync` then failed, and a new tenant of that name got the session.

**Cause:** The router read the usage of all cells, and then deleted in cell 1. Nothing kept the usage at 0 between the two.

**Fix:** It closes the tenant in every cell, reads the usage again, and deletes at the generation of the closing. A refusal opens the tenant again.

**Cost:** Two more commits in each cell. If the router dies in between, the tenant's creates get 503 until the delete is repeated.

**Test:** The case `region/tenant_delete_leaves_session_in_cell`, and the planted bug `r41_delete_skips_closing`.
