# `--restore FILE` accepted a bucket that was older than the backup

Found by a model that wrote none of the code (`operations/restore_accepts_bucket_older_than_backup`).

**How it showed.** After a copy of the bucket, a key was revoked, a session deleted and a snapshot named. A later backup had all three. The recovery from the
copy undid them without a warning.

**Cause.** The recovery compared the bucket with the state's `confirmed_index`, which only saves advanced.

**Fix.** A backup first commits the archive's position, with the existing `ConfirmSaves`. So the backup's format is unchanged, and the fix works before the
switch of the rules. Comparing the backup's own index was rejected: it can be ahead of the latest bucket, which would then be refused.

**Cost.** One commit for each backup, and 1 s more while a replica is silent. If nothing can be committed within 5 s, the backup is still taken, without the
position, and the replica logs that. Backups of 0cb8704b lack it too.

**Test.** `backup_records_the_archived_position_without_a_save`, with the planted bug `r29_backup_omits_archive_position`.
