# A resume that waited for a drain was misreported

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** A resume of 24 s was shown as 40 ms, with an `evict` that no client sent. The progress of the
upload stood still for most of its time.

**Cause.** A waiting resume commits no resume, so no timer started. It commits an eviction to make the drain urgent.
Only finished packs counted as progress.

**Fix.** The replica announces the wait to all replicas, which start their timers. A commit would have counted only
the waits that the state machine refuses. An eviction command for a session that a drain is evicting has the cause
`drain`, also if a client sent it.

`done_bytes` now includes the share of each open PUT that has reached the store: the count in the local store's
`102 Processing`, or else the bytes that TCP has acknowledged. It falls if a PUT fails, and runs ahead behind a proxy that
buffers whole packs. The scheduler and `upload_pending_bytes` still use only stored packs.

**Failed attempt.** TCP's acknowledgements since a PUT's first sample added 4 kB in 12 s, because the local store reads
8 MiB ahead of its modeled link. The case passed on those few bytes, so it now compares whole MiB.

**Tests.** `resume_that_waits_for_a_drain_is_timed_with_its_wait_and_is_no_evict`,
`open_put_reports_only_its_own_acknowledged_bytes`, and the case `operator/dashboard_misreports_drain`.
