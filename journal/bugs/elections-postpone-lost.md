# Each election postponed `lost`

Found by a model that wrote none of the code, reading the record of a promise check: a host was lost after 676 to 691 s.

**Cause.** Each term started every timer anew, so an election every nine minutes kept a dead host `expired` for ever.

**Fix.** No term grants a generation that is committed as not live. So a replica keeps such a timer over its own terms,
and a new leader counts the silence that an expiry proves. The timer of a live lease still restarts, because another
leader may have granted it. Each term begins with the grace period of an outage.

**What remains.** The count is in memory. If every leader's process ends within 8 minutes of its election, an expired host
still never becomes `lost`, and within 2 minutes a suspect one never expires. Committing the counted time would fix that;
it was not tried.

**Tests.** `silence_of_a_suspect_host_adds_up_over_the_terms_of_a_replica`,
`new_term_restarts_the_timer_of_a_live_lease_and_credits_an_expiry`, and the expected failure
`expired_host_is_lost_although_every_leader_restarts`.
