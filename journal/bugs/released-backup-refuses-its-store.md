# The restore of a released backup refused its own store

**Found by** a model that wrote none of the code, testing the restore from a backup on real processes.

**How it showed.** A backup of 9804ebf had no template, and its saved sessions were all deleted afterwards. The
restore stayed in its first phase, and the log blamed the endpoint and bucket. The store binding had introduced this.

**Cause.** A backup without a store id needed an object or tombstone of a session that it records. That release writes
tombstones only 12 to 24 hours after the delete.

**Fix.** For such a backup, a pack or manifest of any session of the cluster suffices, besides a marker and a majority
of the replicas. Keys contain the random cluster id, so another cluster's objects do not count. Templates are never
deleted, so a backup that has one still needs a recorded object. A marker alone was rejected as evidence, because
a released replica marked whichever bucket it had.

**Cost.** Up to 64 more listings for each attempt. A store without any session object still needs `--accept-empty-store`.
A wrong bucket that a released replica marked and a host saved to is accepted, if a majority of the replicas name it
during such a restore.

**Tests.** The unit test in `coordinator/src/store_binding.rs`, and the case `recovery/released_backup_refuses_its_store`.
