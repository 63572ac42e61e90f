# A rolling restart changed the times in the history

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** Events of three minutes were all dated at the restart.

**Cause.** Each replica dated an entry when it applied it, also in a replay.

**Fix.** An entry that is applied before the replica has caught up has no time, so `time` can be null. A time in
each log entry would keep them, but changes the stored format for a diagnostic.

**Remains.** A running replica that was cut off dates the entries that it missed at their arrival. That shows only
once both others have restarted.

**Tests.** `event_keeps_its_time_or_has_none_after_restarts`, and the case
`operator/rolling_restart_changes_history_times`.
