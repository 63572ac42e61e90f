# One unreadable manifest kept the whole cluster in recovery

**Found by** a model that wrote none of the code, testing the restore from a backup on real processes.

**How it showed.** MinIO cut each response for a manifest with bit rot. The search started again every 30 s, and every
session got 503. Release 9804ebf does the same.

**Cause.** A failed read is no evidence of damage, so the read stalled, and any stall failed the whole search.

**Fix.** If the read stalls twice, and the marker is readable after each stall, the manifest is recorded as unreadable.
That claims no absence: it stays the session's saved snapshot, no older one is used, nothing is collected, and the
pending verification revives the session once a read succeeds. One stall would not do, since an outage can end just
before the marker is read.

**Cost.** Such a manifest delays the recovery by a minute; the 32 key groups are searched in sequence, so the delays
of different groups add up. Its verification is retried until the object is readable or the session is deleted.

**Tests.** `newest_manifest_whose_reads_fail_is_unreadable_only_while_the_marker_is_readable`, and the case
`recovery/unreadable_manifest_blocks_restore`.
