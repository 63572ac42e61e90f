# The restore of a backup from before a move accepted the former bucket

Found by a model that wrote none of the code, testing the operator's procedures.

**How it showed.** The replicas were rebuilt with the former endpoint, and the hosts had the new one. The rollback gave
the old data, and after the correction the newer snapshot was collected.

**Cause.** The backup has the former store id, whose marker both buckets have.

**Fix.** Every restore commits a new id. The search and each rollback wait while most of up to 15 hosts lack its marker.
A recovery moves to any store with the marker of the backup's id, and then starts again. See `../store-identity.md`.

**Cost.** A recovery needs the store at a majority of the replicas, not at one. Until a host has confirmed the marker to a
replica, a host that does not answer delays the search and each rollback by 2 s. If no host runs during a recovery from the
former bucket, it ends with that bucket's sessions, and the backup must be restored again.

The check admitted hosts that gave no answer; see `former-bucket-needs-no-confirmation.md`.

**Tests.** `recovery_from_the_former_bucket_waits_and_continues_with_the_new_one`, also with its planted bug,
`recovery_from_the_former_bucket_without_hosts_allows_no_rollback_and_can_be_repeated`; the case `operator/restore_accepts_former_bucket`.
