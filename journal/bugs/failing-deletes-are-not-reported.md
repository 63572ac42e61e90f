# Nothing showed that the store refused deletes

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** The store answered every delete with 403. Deleted sessions kept their data, and no metric or
command showed it.

**Cause.** The collector retried, and only logged.

**Fix.** `sandplane_collection_failures_total` counts the collections whose listing or delete stalls, and
`SandplaneCollectionFailures` alerts on it.

**Cost.** None.

**Tests.** `failing_collection_is_counted`; the case `operator/failing_deletes_are_not_reported`.
