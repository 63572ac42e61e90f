# A late challenge made a healthy host `store_unreachable`

Found by a model that wrote none of the code, testing the fixes of a host's verification.

**How it showed.** The link between a host and one replica stalled for 11 s during a verification, which succeeded through the
other replicas. The host then got no session for 10 minutes, and `fleet status` exited with 1.

**Cause.** A regression of e0069f3. The replica deleted its challenge after its timeout, the stream still delivered the request, and
the host took the miss as proof of a copy. A host cannot tell whether the challenge still existed. A paused host, or one whose GET was
slow, could draw the same conclusion before that commit.

**Fix.** A lookup records no miss. A replica that gets a negative answer before it deletes the challenge confirms the miss, with its
store id, on the stream or at the URL that it has asked.

**Rejected.** Keeping an unanswered challenge leaves an object for each attempt, and a later deletion only moves the race.

**Cost.** One new message of the stream and one new request. If a confirmation is lost, the host stays `healthy` until its next
challenge; its snapshots are not recorded either way.

**Tests.** `lookup_after_the_deletion_of_a_challenge_leaves_the_host_healthy` and
`replica_without_a_stream_confirms_a_missed_challenge`; the case `operator/late_challenge_marks_host_unhealthy`.
