# A restore accepted the former bucket unless the hosts denied it

Found by a model that wrote none of the code, testing the fix of `restore-accepts-former-bucket.md`.

**How it showed.** A backup from before a move was restored with the former bucket.

1. While the hosts' store failed, the recovery ended. A rollback then returned the old data, from a host's cache.
2. After a recovery without hosts, a delete gave 204 and a create gave 201 for a session of the new bucket. The second
   restore, which the manual prescribes, brought the deleted session back.

**Cause.** The check dropped errors and timeouts, and passed with no answer or a tie. Only the search and the rollback
made it. A restore from the cache read nothing from the store, so it worked on a host without the marker.

**Fix.** A binding during a recovery marks the store as unconfirmed in the replicated state. `ConfirmStore` clears that once
more than half of the hosts with a lease (at first of 15; see `restore-asks-first-hosts-only.md`) have found the marker. The search, rollbacks, creates and deletes need it;
only the search also proceeds if no host holds a lease. A host that has not found the current marker reads it before it
restores a session's snapshot.

**Cost.** A recovery waits while half of the hosts with a lease cannot read the store. After a recovery without hosts, no
delete succeeds until a host runs. After a restart of its agent or a new store id, a host resumes nothing from its cache
until it has read the marker. The state has one more field, and the log one more command.

The case `recovery/restore_reuses_number_of_interrupted_eviction` restored a backup while its only host could not reach
the store, which now waits. Its proxy passes the reads of the marker during the recovery, and holds all else as before.
`recovery/restore_leaves_packs_of_unknown_session` deleted a session with no host running, and now has a second, empty host.

**Rejected.** Keeping the confirmation in each replica's memory, as before: in a cluster that was ever restored, each
restart of a replica would make creates and deletes depend on the store and on most hosts again.

**Not covered.** Most hosts can have the former bucket too; see `host-majority-confirms-former-bucket.md`.

**Tests.** `recovery_from_the_former_bucket_allows_no_rollback_unless_most_hosts_confirm_it`,
`recovery_from_the_former_bucket_allows_no_create_or_delete`,
`recovery_without_hosts_allows_a_delete_only_once_hosts_confirm_the_store`,
`host_whose_store_lacks_the_marker_restores_no_snapshot_from_its_cache`; the cases
`operator/failing_store_admits_former_bucket` and `operator/former_bucket_accepts_create_and_delete`.
