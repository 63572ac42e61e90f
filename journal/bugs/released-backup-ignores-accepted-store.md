# `--accept-empty-store` did not finish the restore of a released backup

Found by a model that wrote none of the code, testing the fix of restores into the former bucket. A regression of that fix.

**How it showed.** After an upgrade the bucket and the replicas were lost. The restore of a backup of release 9804ebf into an
empty bucket stayed in `Reconciling` despite the flag, because the hosts knew an id whose marker was missing.

**Cause.** The check inferred the acceptance from the absence of the backup's marker. Such a backup has no store id.

**Fix.** For a backup without an id, an acceptance that any replica has recorded skips the check. The backup has none of its own.

**Rejected.** Skipping the check for every such backup: the cluster can have moved after the upgrade.

**Cost.** The flag skipped the check even if the store was bound without it. `used-acceptance-confirms-former-bucket.md` replaces this fix.

**Tests.** `restore_of_a_backup_without_a_store_id_ends_in_an_accepted_empty_store`; the case
`operator/released_backup_ignores_accepted_store`, which needs the released binary.
