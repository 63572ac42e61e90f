# A delete ignored an epoch in its body

Found by a model that wrote none of the code, testing bad input.

**How it showed.** `DELETE /v1/sessions/s` with an outdated epoch in a JSON body, where every other command takes it, deleted the session.

**Cause.** The handler read only the query.

**Fix.** A body gets 400 before the commit, unless it is empty, `null`, `{}`, or repeats the query's epoch.

**Tests.** `delete_with_an_epoch_in_its_body_is_refused`, and the case `clients/delete_ignores_epoch_in_body`.
