# An import restores a partly collected build (open)

The author of the [fix for collected builds](import-restores-collected-build.md) named it, and a model that wrote none of the code showed it on real processes. **A false alarm.** No session is lost.

**Symptom.** A template is built again after the backup. The store deletes the packs of the former build, and fails to delete its manifest before the replicas and the archive are lost.
The import keeps that build, and `fleet verify` exits with 1 for its missing pack, also after a new build.

**Cause.** `record_missing_builds` in `controllers/recovery/importer.rs` looks up only the manifest, and `delete_template_upload` deletes an upload's keys without putting the manifest first.

**No fix was tried.** The collector could delete the packs only after the manifest's delete has succeeded.

**Test.** The case `operations/import_restores_partly_collected_build` is expected to fail.
