# Each election postponed `lost`

Found by a model that wrote none of the code, reading the record of a promise check: a host was lost after 676 to 691 s.

**Cause.** Each term started every timer anew, so an election every nine minutes kept a dead host `expired` for ever.

**Fix.** No term grants a generation that is committed as not live. So a replica keeps such a timer over its own terms,
and a new leader counts the silence that an expiry proves. The timer of a live lease still restarts, because another
leader may have granted it. Each term begins with the grace period of an outage.

**Second fix.** That count was in memory, so a dead host still never became `lost` if every leader's process ended within 8
minutes. The leader now commits the silence of a lease that is not live once in each `suspect_timeout` (`RecordSilence`), and
any later leader continues from it. The record names its generation, so a renewal voids it. It costs 60 commands for each dead
host. Terms shorter than `suspect_timeout` needed another fix, `short-terms-prevent-host-loss.md`.

**Tests.** `silence_of_a_suspect_host_adds_up_over_the_terms_of_a_replica`,
`new_term_restarts_the_timer_of_a_live_lease_and_credits_an_expiry`, `expired_host_is_lost_although_every_leader_restarts`,
`recorded_silence_ends_with_a_renewal`, the planted bug `r21_recorded_silence_outlives_renewal` (93 of 500 `swarm` seeds), and
the case `core/elections_postpone_host_loss`.
