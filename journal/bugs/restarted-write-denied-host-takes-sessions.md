# A restarted host whose PUTs are denied takes sessions

Found by a model that wrote none of the code, testing the fix of the [restarted full host](rolled-full-host-takes-sessions.md).

**Symptom.** After its agent's restart, a `write_denied` host was `healthy`. 5 of 10 creates went to it, and none of them could be saved.

**Cause.** A registration reset every health but `disk_full`. The agent's first check and the leader's commit followed up to 3 s later.

**Fix.** A registration keeps `write_denied`, `store_unreachable` and `disk_stalled`, also if `unresponsive` replaced them while the agent
was down. Three probes clear the inherited health. For `disk_stalled` they wait for a disk write. An agent answers no placement probe with
`healthy` before a PUT has succeeded.

**Rejected.** A PUT before the registration: it needs the store id, which comes later. Keeping `unresponsive` too: each ordinary restart would
exclude its host for 3 s. The usual probe timeout for an inherited health: a repaired host that is slower than the others would stop a roll.

**Cost.** A host that a restart repairs stays unhealthy for about 3 s more, and a roll waits for that. Two fields per host in format version 4.

**Not covered.** A fault that first appears with the new agent is detected like one that begins later: a denial within about 3 s.

**Tests.** `registration_keeps_a_store_or_disk_fault_until_the_host_is_healthy`, `a_restarted_agent_is_not_healthy_before_a_put_succeeds`;
the case `operator/restarted_write_denied_host_takes_sessions`. `unhealthy_last_host_is_avoided_until_it_recovers_or_restarts` expected a
restart to clear `store_unreachable`, and now uses `driver_stalled`.
