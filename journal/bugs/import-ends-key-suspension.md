# The import of an earlier backup ends a suspension

**Open.** The expected failure is `operations/import_ends_key_suspension`.

**Found by:** A model that looked for other forms of [a fixed bug](import-after-abandonment-revives-key.md).

**Symptom:** A recovery abandoned the bucket with a key's revocation, and suspended the key. After a second loss, of the replicas and the archive,
the import of the same backup accepted the key.

**Cause:** Only the log records a suspension. A new backup or `tenant revoke-key` prevents this, and the manual asks for both.

**Options,** of which none was built:

| Option | Why not |
|---|---|
| Record the abandoned timeline in the bucket, and abandon it again in each import | One wrong flag would then switch off the hosts' check of that bucket for good. |
| Record the counter floor of each suspension, and suspend the keys of a backup with a lower one | This should work. It needs a new record, a new step of the importer, and a write before each of three kinds of recovery admits clients. |
