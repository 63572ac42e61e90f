# `fleet status` showed nothing while replicas waited for a floor

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** After a full restart with one replica down, it retried for 30 s and named a running replica.

**Cause.** Every API route was refused until the replica had caught up.

**Fix.** The overview is exempt, and is marked `is_stale`. The uploads and the history stay refused, since an empty
list would be a wrong answer.

**Tests.** `overview_names_the_replica_for_whose_floor_the_others_wait`, and the case
`operator/status_fails_while_replicas_wait`.
