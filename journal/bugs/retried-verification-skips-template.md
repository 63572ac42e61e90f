# A retried verification did not report a damaged template

**Found by** a model that wrote none of the code, as a lead. The simulator confirmed it; it was not run on real processes.

**How it showed.** A store outage failed the first read of a `corrupt` snapshot. The retry found the damage in the template, and did not
report the template. Its other sessions stayed `intact` until something read them.

**Cause.** The retry for an `incomplete` or `corrupt` snapshot reads the needed pages directly, without the step that reports a template.

**Fix.** It reads the template afterwards.

**Cost.** One read of the template, unless a later one than the request has found it intact.

**Test.** `retried_verification_of_a_corrupt_snapshot_reports_its_damaged_template`.
