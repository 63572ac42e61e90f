# A damaged template kept an unsavable VM evicting

Found by a model that read the code. Another model showed it on real processes.

**How it showed.** A host could not read an unsaved page, and the session's template was reported as damaged. The saved snapshot
needed none of the damaged pages. The session stayed `evicting`, and no rollback was offered.

**Cause.** The eviction did not give up while a rollback could lead to a damaged snapshot. The report about the template counted as
such a doubt, and only a new snapshot or a repair of the template ended it.

**Fix.** The host's report now requests a verification of the saved snapshot, unless one has begun since the report about the template.
Its result makes the session `idle` with `rollback_required`, or `dead` with `vm_unsavable`. The VM is kept either way.

**Cost.** One verification of that snapshot.

**Tests.** `unsavable_vm_of_a_damaged_template_is_given_up_after_a_verification`, and the case
`disk/damaged_template_blocks_unsavable_eviction`.
