# A resume ignored an epoch in its query

Found by a model that wrote none of the code, testing the core with a recorded history.

**How it showed.** `POST /v1/sessions/s/resume?epoch=N` with an outdated epoch woke the session. A delete takes its epoch in
the query, so the mistake is an easy one. It is the mirror image of [delete-ignores-epoch-in-body.md](delete-ignores-epoch-in-body.md).

**Cause.** The handlers that read a JSON body never looked at the query.

**Fix.** Their shared extractor refuses any query with 400, as it refuses an unknown field. That covers evict, checkpoint, create and
the commands on hosts too. Reading the epoch from both places was the alternative; it would have needed a rule for two that differ.

**Tests.** `resume_with_an_epoch_in_its_query_is_refused`, and the case `clients/resume_ignores_epoch_in_query`.
