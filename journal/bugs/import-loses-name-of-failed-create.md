# An import loses a named snapshot whose create got 503 (open)

A model that read the code named it, and another showed it on real processes.

**Symptom.** The PUT of a new name's record failed, so its committed create got 503. A read then returned the snapshot, and a repeat without the `request_id` got 409. After an import the name was gone. No request had got 201.

**Cause.** `NameChange::new` in `catalog_records.rs` schedules a retry of the record only for a name that already had a snapshot, and the 409 returns before `store_record`.

**No fix was tried.** `create_snapshot` could schedule the retry for every proposed create, or store the record before a 409.

**Test.** `operations/import_loses_name_of_failed_create`, an expected failure. Its control passes.
