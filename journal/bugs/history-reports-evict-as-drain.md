# The history shows a client's evict during a drain as a drain

**Found by** the model that fixed `dashboard-misreports-drain.md`. Another model then showed it on real processes.

**How it showed.** A drain and one `evict` gave two rows with the cause `drain`, and none with `evict`.

**Cause.** A resume that waits for a drain commits the same command as a client's `evict`. That fix gave the command the cause
`drain`, so this bug replaced a false `evict` row.

**Fix.** The resume commits `HastenDrain`, which has the transition of `Evict` and the cause `drain`.

**Tests.** `evict_during_a_drain_is_shown_as_an_evict`, and the case `operator/history_reports_evict_as_drain`.
`resume_that_waits_for_a_drain_is_timed_with_its_wait_and_is_no_evict` sent a client's `evict` in place of the resume's
command, which pinned the bug. It now sends the resume.
