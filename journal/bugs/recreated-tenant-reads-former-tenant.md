# A new tenant reads the data of a deleted one with its name

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** It listed the former tenant's private build, tagged it, and read its disk. It also saw the deleted sessions, and got 410 for their ids.

**Cause:** A record's owner is only the name in front of it, and the delete left untagged builds, records and tombstones.

**Fix:** The name of a deleted tenant is [never used again](../region-catalog.md). For a delete before rules version 6, the name is refused while a build or a record remains.

**Cost:** A program that deletes and creates a tenant needs a new name. Each deleted name stays in the state.

**Test:** The case `region/recreated_tenant_reads_former_tenant`, which first demanded that the name could be created again, and now demands 409.
`name_of_a_deleted_tenant_is_refused_for_good_or_while_its_build_remains`, and the planted bug `r41_tenant_name_is_reused`.
