# A VM was not measured while its save was unarchived

Found by `swarm` seed 2003315 at 90c3368c (`unsaved_age_too_low`).

**How it showed.** `sandplane_host_unsaved_age_seconds` was 0 for a guest that had written without a request. It stayed 0 for as long as the
archive was stopped.

**Cause.** The dirty pages were counted only as a step towards a background checkpoint. None may start until the record of the previous one is
archived, or while an eviction is assigned, so nothing was counted in those states.

**Fix.** A running VM without an upload is measured in every state. Counting clears no dirty page.

**Test.** `unsaved_writes_are_measured_while_a_save_is_unarchived`.
