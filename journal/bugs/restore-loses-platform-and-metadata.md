# After a restore, a Linux session could never resume, and new sessions had no metadata

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** A resume gave 503, "no host runs the session's VM platform stand-in", for a session that
was recovered from its VM, or whose newest snapshot followed a rewrite. Every session that was created after
the backup lost its `metadata`.

**Cause.** Only the template names the platform. Recovery took the template from the manifest, where it is a
source of pages that a rewrite omits, and overwrote the record's. It could also keep the template of a
failed create with the same id.

**Fix.** Manifest version 4 and the VM hold the template, the platform and the metadata. For the data of
earlier releases the record's template stays, an adopted VM gives its host's platform, and otherwise any
host may try.

**Cost.** Assignments, manifests and VM processes each hold up to 4 KiB of metadata, so hosts and the bucket
now see it.

**Tests.** `manifest_without_a_template_keeps_that_of_the_record`,
`rewritten_session_gets_its_template_and_platform_from_the_lineage`,
`released_manifest_without_a_template_runs_on_the_host_that_can_restore_it`,
`session_keeps_the_platform_of_its_adopted_vm`,
`session_that_was_created_after_the_backup_keeps_its_metadata`,
`template_of_a_failed_create_is_not_that_of_the_recovered_session`; the planted bug
`r14_restore_ignores_lineage`; the cases `recovery/restored_linux_session_cannot_resume` and
`recovery/restore_erases_template_of_rewritten_session`.
