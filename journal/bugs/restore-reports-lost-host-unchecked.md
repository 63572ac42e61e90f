# After a restore, `fleet verify` failed for hosts that were lost long before

Found by a model that wrote none of the code, following up the leads of earlier tests.

**How it showed.** It reported `host_unchecked` until `host_lost_timeout`.

**Cause.** The restore set every lease to `expired`.

**Fix.** A lost lease stays lost.

**Tests.** `lost_host_stays_lost`; the case `recovery/restore_reports_lost_host_unchecked`.
