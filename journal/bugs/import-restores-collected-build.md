# An import restores a build that was collected after its backup

Found by a model that wrote none of the code, on real processes, with imports of a loaded region. **A false alarm, and refused creates.**

**Symptom.** In `operations/import_restores_build_collected_after_backup`, a template is built again after the backup, and the leader collects the former build. After an import the tag `default`
selects that build, so each create from the template gets 503. A new build ends that, but `fleet verify` still exits with 1 for the former one, and no command removes it. No session is lost.

**Cause.** `search_store` in `controllers/recovery/importer.rs` does not look up the builds of the backup, and the bucket has no record of a build's removal. `collect_unused_builds` needs the whole log,
which an imported cluster never has again.

**Fix.** After its search, the importer reads one byte of each build's manifest. `RecordMissingBuilds` unregisters those that are missing, with their tags, unless a session or named snapshot uses them.
It deletes no object and abandons no upload, so a manifest that is only damaged costs a new build, and a later cell can copy the build again. It needs a backup with rules version 6.
A build whose collection was interrupted before the delete of its manifest is still restored.

**Test.** `import_unregisters_a_build_without_a_manifest_unless_it_is_used`, and the case.
