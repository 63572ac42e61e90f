# A bad sector blocks the eviction of a session without a snapshot

**Found by** the model that fixed `bad-sector-blocks-eviction.md`. Another model then showed it on real processes.

**How it showed.** One unsaved page of a new session gave `EIO`. 40 s after a drain the session was `evicting` and the host
`draining`.

**Cause.** `mark_vm_unsavable` gives up an eviction only if there is a snapshot to roll back to.

**Open.** No fix was tried. The VM is kept, and holds the only copy of its other pages.

**Test.** The case `disk/bad_sector_blocks_first_eviction`, an expected failure.
