# An election forgot that a host's URL had been unreachable

Found by a model that compared each kind of use with each step of an expiry. Another model found it independently on real processes.

**How it showed.** The hosts' URLs passed no data for 18 s of a timeout of 30 s, and the leader was then restarted. The session was deleted 12 s after the outage (R42).

**Cause.** Only the leader's memory had the results of its probes.

**Fix.** Each replica that knows of an interruption sends it to the others every 2 s, with its age and a version. A new leader deletes nothing for 3 s, so it has them by then. If all replicas restart, the gap in the grants restarts each host's count.

Two options were rejected by reasoning. If a new leader distrusted the time before its term, a timeout that is longer than the interval of elections would never end. A command for each failed probe would miss the host's `idle` sessions, which no index lists.

**Cost.** Two small messages from each replica every 2 s, once a live host's URL has failed.

**Tests.** `election_forgets_no_interruption_of_a_host_url`; the case `lifecycle/election_forgets_unreachable_host_url`.
