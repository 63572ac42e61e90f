# After a restore, a session's template pages were saved as zeros

Found by a model that wrote none of the code, testing disaster recovery.

**How it showed.** A session that was created after the backup was adopted from its VM. The client accepted
it before its first snapshot was recorded, and the agent restarted or missed an update. 4,095 of 4,096 pages
then read as zeros, and `fleet verify` passed.

**Cause.** The record had no template, and only `is_unverified` forced a rewrite. The resume cleared that
flag. The VM then took the parent `None` for its template, and the engine took it for zeros.

**Fix.** The VM keeps its session's template and reports it. The rewrite stays required until the adopted
VM's own snapshot is recorded, which also covers VMs of earlier releases. See `../recovery-facts.md`.

**Tests.** `adopted_vm_without_a_snapshot_is_rewritten_also_after_the_client_accepts_it`; the cases
`recovery/restored_session_loses_template_pages` and `recovery/late_adoption_loses_template_pages`. The
second waited for the recovery to end while the host heard nothing, which no longer happens, so its fault
now ends after 10 s.
