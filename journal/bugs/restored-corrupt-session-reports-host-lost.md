# After a restore, a session with a damaged snapshot reports `host_lost` (open)

Found by a model that wrote none of the code, testing the fixes for restores.

**How it shows.** `dead_reason` is `host_lost` although no host is away. `integrity` is `corrupt`, the 410 names the object, and
the session revives when that is put back.

**Cause.** After a restore, a session without a VM may still have one on a host that has not reported, and `dead_reason` puts that
before the damage. The record does not say whether every host has reported.

**Test.** The case `recovery/restored_corrupt_session_reports_host_lost`, an expected failure. No fix was tried.
