# A follower's corrupt reads undid the leader's search in a restore

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** The leader recorded three sessions and then stalled. Followers with corrupt reads repeated the search, and
the sessions were `dead` when the replicas became ready, until a verification revived them.

**Cause.** An `Unreadable` result marked the snapshot corrupt, whatever the same recovery had read before.

**Fix.** The record notes the capture that the recovery has read, and ignores a failed read of it. In the other order the
verification that the failed read requests still revives the session.

**Tests.** `failed_read_of_a_manifest_counts_unless_the_same_recovery_has_read_it`; the case `recovery/follower_overwrites_search_results`.
