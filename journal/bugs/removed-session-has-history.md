# A removed session still had a history

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** Its history gave 200 while every other request for it gave 404.

**Cause.** The record was checked only if no replica had an event.

**Fix.** The record is always checked. For a deleted session a ready replica first waits for a read barrier.

**Tests.** `deleted_session_has_a_history_and_is_counted_until_its_record_is_removed`, and the case
`operator/removed_session_has_history`.
