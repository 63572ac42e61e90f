# `fleet status` took the view of a replica that was cut off

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** A third of the runs reported a lost quorum and old counts on a cluster that served.

**Cause.** The client took the first answer, and the overview needs no quorum.

**Fix.** The overview says whether its replica is ready. After an answer that is stale or has no quorum, the client
asks every replica and keeps the best. In a real quorum loss that adds up to one `attempt_timeout`.

**Tests.** `overview_of_a_replica_that_is_cut_off_is_used_only_if_there_is_no_other`, and the case
`operator/status_reports_false_quorum_loss`.
