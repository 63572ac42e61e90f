# Sessions that expire

E2B kills a sandbox at its timeout by default, and older SDKs request that explicitly. The adapter refused it, so those SDKs
failed at their first call, and abandoned sandboxes accumulated. Expiry is the only delete that no request accompanies, so each
choice below prefers keeping the session. The options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who deletes | The adapter, from metadata: it is stateless, would scan all sessions, and metadata cannot change | The leader, from an index of due sessions. The state machine checks the epoch and the policy's version again. |
| When a timeout kills | At the host's idle report: that entry does not wait for the archive, and the host can still refuse the eviction | After the eviction, if nothing but the timeout caused it. This wastes one upload. |
| Which clock | The snapshot's time and the leader's clock: one wrong clock deletes every session with a retention. The replicated retention clock: it needs periodic commits for as long as any session is paused, and gives no date. | The time that a majority of replicas has reached. A leader records the start in one more command. |

A session that a drain has evicted never reaches its timeout, and stays unless it also has a retention.
