# Regression: a stalled disk made a rewrite give up cached pages

A model that wrote none of the code found it on real processes, before any release.

**Symptom.** A template's packs were removed from the store while the host's disk stalled for 30 s. The rewrite was `incomplete`, its VM was destroyed, and the session was `dead`, although the cache had every page.

**Cause.** [The fix for blocked rewrites](stalled-disk-blocks-rewrite.md) made a stall a miss, also for the salvage that follows the store's verdict. Its author had been warned of this, and had wrongly answered that the salvage reads the cache again.

**Fix.** Once the store's copy has proved corrupt, a load waits for the disk. Such a rewrite therefore misses `max_unsaved_age` for as long as the stall lasts.

**Test.** `migration/stalled_disk_makes_rewrite_incomplete`, which CI requires.
