# A dead host stayed `ready` while terms were short

Found by a model that wrote none of the code, testing the fix in `elections-postpone-lost.md`.

**How it showed.** With `suspect_timeout` at 6 s and a new leader every 3 s, a crashed host never became `lost`.

**Cause.** Each term restarted the timer of a live lease, and began a grace period in which no lease changed its state.

**Fix.** In its first grace period a leader commits the silence of each host that has not reached it within 1.5 heartbeat
intervals, and then twice in each interval. Like an expiry, that command is void in another term, and the lease is renewed
before its next grant, so no grant follows a count. Grace periods together delay a change by at most one `suspect_timeout`
of counted silence.

**Cost.** Up to 8 commands for each silent host after an election, and one renewal for a host that reaches the new leader
late. A term shorter than 1.5 heartbeat intervals starts no count: a working host may not have sent a heartbeat in it.

**Rejected.** Counting a live lease's silence only towards `suspect` needs no fence, but the count towards `lost` then starts
again. The first version left the last second of a grace period unrecorded, which an existing test showed.

**Tests.** `silent_host_is_lost_although_every_term_is_shorter_than_the_suspect_timeout`,
`live_lease_is_renewed_before_a_grant_once_its_silence_can_be_recorded`, and the case `core/short_terms_prevent_host_loss`.
