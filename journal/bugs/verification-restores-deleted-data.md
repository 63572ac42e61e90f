# A verification stored a deleted session again

- **Found by** a model that wrote none of the code, with `catalog/verification_restores_deleted_data`: a host uploaded 30 MiB of it, and counted repairs.
- **Cause:** the leader asked for a repair of each missing object, also if the collector had deleted it.
- **Fix:** it first checks that the snapshot is still the saved one, or the template not abandoned. The scrub had the same mistake when a root was replaced during its read, and now asks for the roots again.
- **Tests:** `verification_that_a_delete_overtakes_repairs_nothing`.
