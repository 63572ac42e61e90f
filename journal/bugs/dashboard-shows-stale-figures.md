# The dashboard showed old and incomplete figures as current

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** A paused replica left its page unchanged for 15 s. After the loss of the leader the resumes fell
to 0.

**Cause.** The page had no age. The samples are only in the leader's memory.

**Fix.** Figures older than 5 s are dimmed and dated, and a lost quorum is named. The resumes are marked as
incomplete while a replica is silent or has run for less than their window. Followers do not keep samples, because
one that lags would record false durations.

**Tests.** The browser test "the page shows each outage", `event_keeps_its_time_or_has_none_after_restarts`, and the
case `operator/dashboard_shows_stale_figures`.
