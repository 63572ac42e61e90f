# A store that failed every PUT at once looked healthy

**Found by:** A model that wrote none of the code, testing the operator's tools and the earlier fixes of host health.

**Symptom:** The store's disk was full, so each PUT got 500. After 75 s nothing was saved, the host was `healthy`, and
`fleet status` exited with 0.

**Cause:** The host recorded only successes, denials and PUTs that stayed open for 55 s.

**Fix:** It also reports `store_unreachable` when failures span 55 s. Only a PUT as long as the shortest failed one ends
the series, because an almost full store or a gateway's size limit still lets short ones through. When no upload has
repeated a failed PUT for 10 s, the write probe settles the question, so that a host without uploads recovers.

**Test:** `store_that_fails_all_or_all_large_puts_is_reported_and_refuses_no_session`, and the case
`operator/failing_puts_look_healthy`. `separate_short_periods_of_failing_puts_are_no_store_fault` guards against a false
report.

**Cost:** A host whose last PUT failed and that has no upload sends a GET and a PUT about every 12 s until one succeeds.
