# A stored final snapshot was not saved during its read-back

**Found by** a model that wrote none of the code, testing the read-back on real processes.

**How it showed.** With slow downloads, a host crash 45 s after an evict call lost a write whose snapshot had been stored
after 0.1 s. Without the call, a background checkpoint saved it.

**Cause.** The host withheld the snapshot until the read-back ended, unless a checkpoint was requested.

**Fix.** The host reports it at once as a checkpoint, and again as final after the read-back or the VM's exit. From rules
version 4 on, a coordinator accepts a repeated report of the saved snapshot. It costs up to one more report and session event
per eviction. A host that is lost in between still causes a reported rollback, to a snapshot that lacks nothing.

**Rejected.** A second upload after the read-back: it doubles the manifests, and an exit in between would require a rollback.

**Tests.** `stored_snapshot_is_saved_during_its_read_back_and_then_ends_the_eviction`,
`exit_during_the_read_back_requires_no_rollback`, and the case `data/read_back_delays_save`.
