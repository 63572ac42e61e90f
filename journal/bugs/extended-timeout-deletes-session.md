# An extension got 200, and the former timeout still deleted the session (fixed)

A model that wrote none of the code found it with `lifecycle/extended_timeout_still_deletes_session`. The window was the whole upload of the idle
eviction.

**Cause.** The update voided only a later idle report.

**Fix.** The evidence of a timeout is void after an update, a checkpoint, or any change of the epoch, attempt, agent or contact. An evict call cancels
the timeout, also on an idle session.

**Cost.** None.

**Test.** `any_event_after_the_idle_report_starts_the_whole_timeout_again`, and the planted bugs `r42_timeout_survives_change` and
`r42_evict_keeps_timeout`.
