# The dashboard's session views were outdated or misleading

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** An open history never changed, a delete raised the red count of dead sessions, the ids `.` and
`..` gave unrelated errors, and the previous data showed after a sign-out and a wrong token.

**Cause.** The history was loaded once, the state `dead` includes deleted sessions, a browser removes dot segments,
and the page was shown before its token was checked.

**Fix.** The history is polled. The state counts deleted sessions in an index that is not stored. A change of the
token clears the page and aborts its requests.

**Tests.** The browser test of a drain, `deleted_session_has_a_history_and_is_counted_until_its_record_is_removed`,
and the case `operator/dashboard_misreports_sessions`.
