# The history showed a rollback that did not take place

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** `resume --allow-rollback` of a cleanly saved session gave a `rollback` row.

**Cause.** The cause depended only on the request's flag.

**Fix.** It is `rollback` only if the session needs one. That applies from rules version 4 on: without the limit,
the logs of earlier releases replayed to another history, which the upgrade tests refused.

**Tests.** `resume_that_only_allows_a_rollback_is_no_rollback`, and the case
`operator/history_reports_false_rollback`.
