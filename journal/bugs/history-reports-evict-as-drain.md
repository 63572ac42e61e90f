# The history shows a client's evict during a drain as a drain

**Found by** the model that fixed `dashboard-misreports-drain.md`. Another model then showed it on real processes.

**How it showed.** A drain and one `evict` gave two rows with the cause `drain`, and none with `evict`.

**Cause.** A resume that waits for a drain commits the same command as a client's `evict`. That fix gave the command the cause
`drain`, so this bug replaced a false `evict` row.

**Open.** No fix was tried. The command would have to name its sender.

**Test.** The case `operator/history_reports_evict_as_drain`, an expected failure.
