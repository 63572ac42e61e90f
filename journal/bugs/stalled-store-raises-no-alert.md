# A store that answered nothing raised no alert

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The ratio of retries to requests stayed at 4%, below the threshold.

**Cause.** Hedges and marker reads count as requests and never as retries. A PUT without an answer stays open and is
repeated below the counters, so it does not fail at all.

**Fix.** The rule also reads two new gauges: the host's own verdict on the store, and the age of its oldest open
PUT. The coordinators' `sandplane_host_health` was not used, because a host that is gone keeps its last health for
ever. A PUT that is slower than a minute counts too.

**Tests.** `store_that_answers_no_read_or_no_write_shows_in_the_metrics`, and the case
`operator/stalled_store_raises_no_alert`.
