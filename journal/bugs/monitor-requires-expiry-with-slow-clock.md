# The monitor requires an expiry although the leader's clock breaks the drift bound (open)

A sweep of 11d01147 found it, and a model traced it. It is an error of the monitor, and nothing is lost.

**Symptom.** `swarm` seeds 8201995 and 8203638 fail `session_not_expired`: an idle session with `delete_on_timeout` is never deleted.
In both, one replica is lost permanently, and the monotonic clocks of the other two are 40% slow. The product [assumes 1%](../../docs/concepts.md#assumptions).

**Cause.** A leader ends a timeout that it counts only if its wall clock has not stepped during that timeout. `ClockSteps` in `controllers/expiry/mod.rs` reports a step
when the wall clock gains more than 500 ms on the monotonic one between two rounds. While a deletion is due, each round waits 2 s for the lost replica's time, and so takes 2.5 s.
A clock that is more than 16.7% slow then makes every round a step, and the leader keeps the session. Timeouts that a host has counted still end.
`audit_expiring_sessions` exempts runs with a stepped clock, but for a slow one it only extends its deadline.

The steps were not logged. The evidence is that the rounds of seed 8201995 are 4.2 s apart, that both seeds pass without the lost replica, and that the failures begin at the computed rate.
Each column is the plan of seed 8201995 under eight scheduling seeds:

| Rate error of all replicas | -1% | -10% | -15% | -20% | -25% | -40% |
|---|---|---|---|---|---|---|
| Failures of 8 | 0 | 0 | 0 | 3 | 4 | 6 |

The first guesses, a wrong wall clock and an interruption of a host's URL that never ends, were wrong.

**No fix was tried.** The audit could exempt runs with a lost replica and such a clock. Or the limit of a step could grow with the time between two readings, which would hide larger steps.

**Test.** `seed_with_a_slow_leader_and_a_lost_replica_passes`, an expected failure. Any change of simulated code changes what its seed does.
