# A restore revives discarded writes if the rollback's hint was never stored (open)

Found by the model that wrote the fix in `restart-revives-discarded-writes.md`. Another model showed it on real processes.

**How it shows.** A cut-off host stores a checkpoint and dies. A client accepts the rollback while the store answers reads and
completes no PUT. The new VM exits, all replicas are lost, and an earlier backup is restored. The next rollback starts from the
checkpoint that the first one had discarded.

**Cause.** The resume is answered after 1 s without its hint, so only the log holds the rollback. The backup, the store and the
running VMs are those of a cluster without that rollback, in which the checkpoint is the newest work and must be kept.

| Option | Result |
|---|---|
| Answer the resume with 503 until the hint is stored | Built, and removed. The case's rollback fails, but is committed by then. Any other resume would return its binding, and refusing those breaks the promise that an active session resumes during a store outage. |
| Store the hint before the rollback | Not built. If that rollback never completes and the old VM returns, the hint makes a restore discard that VM's confirmed snapshots. |
| Commit the rollback, store the hint, and only then activate the VM | Not built. It would close the gap. It needs a new session phase in the log, and no rollback would end while the store refuses PUTs. |

**Test.** The case `recovery/restore_revives_discarded_writes_without_hint` is an expected failure.
