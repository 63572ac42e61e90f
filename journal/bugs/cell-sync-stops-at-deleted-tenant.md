# `cell sync` stops at a deleted tenant

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A cell that had missed a template's delete refused the delete of its tenant, in every `cell sync`.

**Cause:** Tenants were copied before tags.

**Fix:** A tenant's removal takes its tags with it.

**Test:** The case `region/cell_sync_stops_at_deleted_tenant`.
