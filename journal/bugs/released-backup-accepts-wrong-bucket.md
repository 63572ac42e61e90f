# The restore of a released backup accepted a wrong bucket

Found by a model that wrote none of the code, reviewing the store binding.

**How it showed.** Release 9804ebf had marked a wrong bucket and saved one session there. A restore of its backup
with that bucket bound the cluster to it, and declared the intact sessions `dead`.

**Cause.** An object of any session of the cluster counted as evidence, so that a backup whose sessions were all
deleted could be restored.

**Fix.** Such a backup needs most of its sampled sessions, a recorded template, or the marker of a store id. Only a
majority of upgraded replicas writes that marker, after the same check against the state of that time.

**Cost.** If the cluster was never upgraded, has no template, and most of the backup's sessions were deleted
without a tombstone, the restore needs `--accept-empty-store`. That store cannot be told from the wrong one.

**Tests.** The unit test in `coordinator/src/store_binding.rs`; the cases
`recovery/released_backup_accepts_wrong_bucket` and `recovery/released_backup_refuses_its_store`.
