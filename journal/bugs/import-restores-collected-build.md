# An import restores a build that was collected after its backup (open)

Found by a model that wrote none of the code, on real processes, with imports of a loaded region. **A false alarm, and refused creates.**

**Symptom.** In `operations/import_restores_build_collected_after_backup`, a template is built again after the backup, and the leader collects the former build. After an import the tag `default`
selects that build, so each create from the template gets 503. A new build ends that, but `fleet verify` still exits with 1 for the former one, and no command removes it. No session is lost.

**Cause.** `search_store` in `controllers/recovery/importer.rs` does not look up the builds of the backup, and the bucket has no record of a build's removal. `collect_unused_builds` needs the whole log,
which an imported cluster never has again.

**No fix was tried.** The importer could look up each build's manifest, and unregister one that is missing and that no session or named snapshot uses. That deletes no object, but needs a new command.

**Test.** The case is expected to fail.
