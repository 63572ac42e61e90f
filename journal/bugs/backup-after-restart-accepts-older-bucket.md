# A backup taken after a restart during a store outage accepts an older bucket

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `operations/backup_after_restart_accepts_older_bucket`, showed it.

**Harm:** the restore succeeds without a refusal. A revoked key works again, a deleted session is back, and a named snapshot is gone, although the backup has all three changes. The warning `the backup may lack the archive's latest position` is not logged.

**Promise:** the rule for recoveries; docs/recovery.md, step 1.

**Trigger:** the store and the replicas go down together, and only the replicas return. The operator takes a backup, and restores it with a lagging copy of the bucket.

**Runs:** 4 of 4 fail; `--control` (no restart) refuses the copy. So does a restart with the store up. **Former release:** fails too.

**Cause:** `crates/control/coordinator/src/api/fleet.rs:62-63` takes the position from memory. After a joint restart without the store no replica knows it, so nothing is committed, and the function returns `Ok`.

**Fix:** a replica commits the archived position 200 ms after it has confirmed a request, with one command for all of that time. A request remains uncovered only if the store and all replicas fail within that time. A commit before each reply would put a second segment ahead of a client's next request. Requiring the bucket to reach the backup's last such command would refuse the right bucket after each store outage.

**Tests:** the case; `recovery/outdated_archive.rs` with `r29_backup_omits_archive_position`.
