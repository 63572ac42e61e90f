# A late report adopted a VM that was already destroyed

Found by a model that wrote none of the code, following up the leads of earlier tests.

**How it showed.** The session stayed `evicting`, and its host's drain hung.

**Cause.** The VM that wrote the saved snapshot was adoptable again once its destruction was recorded, and
`Absent` counted only under a lost lease.

**Fix.** The session remembers its latest adopted VM, and retires any report at or below it. `Absent` from
the incarnation that reported an adopted VM counts as its exit.

**Tests.** `late_report_does_not_adopt_a_vm_that_was_saved_and_destroyed`,
`vm_that_exited_before_its_late_report_is_given_up_once_it_is_absent`; the case
`recovery/late_report_adopts_destroyed_vm`.
