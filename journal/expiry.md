# Sessions that expire

E2B kills a sandbox at its timeout by default, and older SDKs request that explicitly. The adapter refused it, so those SDKs
failed at their first call, and abandoned sandboxes accumulated. Expiry is the only delete that no request accompanies, so each
choice below prefers keeping the session. The options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who deletes | The adapter, from metadata: it is stateless, would scan all sessions, and metadata cannot change | The leader, from an index of due sessions. The state machine checks the epoch and the policy's version again. |
| When a timeout kills | At the host's idle report: that entry does not wait for the archive, and the host can still refuse the eviction | After the eviction, if nothing but the timeout caused it. This wastes one upload. |
| Which clock | The snapshot's time and the leader's clock: one wrong clock deletes every session with a retention. The replicated retention clock: it needs periodic commits for as long as any session is paused, and gives no date. | The time that a majority of replicas has reached. A leader records the start in one more command. |

## Evidence for a timeout

That design deleted sessions in use in nine ways, because it took the *kind* of an eviction for proof of a timeout, and the idle timer dated from when a wrong
eviction cost one resume. No seed of `swarm` set an expiry. R42 replaced it: the state keeps a stage, which only a host's idle report advances, and which
`store_session` voids on any change of the binding. A transition that is added later therefore keeps the session unless it says otherwise.

| Question | Rejected | Chosen |
|---|---|---|
| An eviction without that evidence | Keep the session for good: each drain then leaks its sandboxes. Count the remainder: it needs the host's idle time, which is the doubtful value. | A leader counts the whole timeout again |
| Outages shorter than the lease | Restart every VM's timer: a late heartbeat would delay all idle evictions, and then start them at once | Only a timeout that deletes needs gapless grants. The assignment says which. |
| Outages of idle sessions | Restart at each new leader: a retention of a month would never end. Add the outage's length: a restarted replica does not know it. | Nothing expires until the cluster has served for the period again, for a retention at most 10 minutes. Replicas hand the measurement on, so a rolling restart is no outage. |
| A rolling upgrade | Trust the marks of 0cb8704b, whose log cannot postpone a retention either | A new leader lets nothing expire, and the switch restarts the timeouts |

A first version counted an update of the policy as activity. `swarm` refused it in 8 of 300 seeds, since an eviction that the host had accepted then
followed that activity. It was not needed: the host checks its contact again when it closes admission.

## Evidence of usability

Testers then deleted sessions in six more ways. Each time the absence of a recorded fault had counted as evidence, and faults are recorded late or never. A deletion now needs checks that have succeeded. The options were compared by reasoning.

| Evidence | Check | Rejected |
|---|---|---|
| A resume could succeed | While anything is due to expire, each replica reads from a quorum twice a second and from the store once a second, and the state has a healthy host | The replicas' existing check of the store, whose interval is longer than many retentions |
| The outage is not just too recent for the state | A host answers at its URL just before each round of deletions | Waiting for `suspect_timeout` after each expiry, which every sandbox would show as paused |
| The binding worked | The leader probes each host that counts a deleting timeout every 2 s, 256 at a time | One probe before the deletion, which misses an outage that has just ended |
| No request has failed | One layer sees each 429 and 503 for a session's path, and a background task postpones that session | Counting a refusal as an outage: a cluster with daily overload would never end a long timeout |
| Clients could retry | No deletion for 3 s after any failed check or election, or for two heartbeat intervals after a late grant | Restarting the whole period, which one late heartbeat a day would keep from ending |

A first version trusted the leader's own readiness. It deleted a session in one of three seeds of a pause of both followers for 2 s, which that leader did not notice.

Still assumed: a majority of the wall clocks is right (a step that the leader sees shortens no timeout), and an interruption between two checks only delays requests. A request that a router or an adapter refuses by itself postpones nothing.
A session that is drained before the switch to version 6 is kept until its next resume: those rules record nothing for an evict call on an `idle` session, so it may have been paused.
