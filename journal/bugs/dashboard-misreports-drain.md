# A resume that waited for a drain was misreported

Found by a model that wrote none of the code, testing the dashboard.

**How it showed.** A resume of 24 s was shown as 40 ms, with an `evict` that no client sent. The progress of the
upload stood still for most of its time.

**Cause.** A waiting resume commits no resume, so no timer started. It commits an eviction to make the drain urgent.
Only finished packs count as progress.

**Fix.** The replica announces the wait to all replicas, which start their timers. A commit would have counted only
the waits that the state machine refuses. An eviction command for a session that a drain is evicting has the cause
`drain`, also if a client sent it.

**Remains.** `done_bytes` is right, since a pack is stored only once it is whole, but it rises in steps of one pack,
and the case still fails for that. Adding the bytes of open PUTs that TCP had acknowledged since their first sample was
built and removed: at 1.5 MB/s it added 4 kB in 12 s, apparently because the socket buffers had taken each pack at
once. The case passed on those few bytes, so it now compares whole MiB.

**Tests.** `resume_that_waits_for_a_drain_is_timed_with_its_wait_and_is_no_evict`, and the case
`operator/dashboard_misreports_drain`.
