# A backup taken after a restart during a store outage accepts an older bucket (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `operations/backup_after_restart_accepts_older_bucket`, is expected to fail. No fix was tried yet.

**Harm:** the restore succeeds without a refusal. A revoked key works again, a deleted session is back, and a named snapshot is gone, although the backup has all three changes. The warning `the backup may lack the archive's latest position` is not logged.

**Promise:** the rule for recoveries; docs/recovery.md, step 1.

**Trigger:** the store and the replicas go down together, and only the replicas return. The operator takes a backup, and restores it with a lagging copy of the bucket.

**Runs:** 4 of 4 fail; `--control` (no restart) refuses the copy. So does a restart with the store up. **Former release:** fails too.

**Cause (read):** `crates/control/coordinator/src/api/fleet.rs:62-63` takes the position from memory. After a joint restart without the store no replica knows it, so nothing is committed, and the function returns `Ok`.

**Fix:** commit the archived position shortly after each command whose reply waited for the archive, not only at a backup. Or mark a backup whose position is unknown, and require the bucket to reach its last such command. At least warn the CLI's caller.
