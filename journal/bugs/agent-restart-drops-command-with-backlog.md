# A restarted guest agent dropped an ended command that had a backlog

**Found by:** A model that wrote none of the code, testing recent changes to the guest agent.

**Symptom:** A command printed 45 MiB while one of its two handles was unread. After a restart of the agent and another
command, `connect` gave "not found".

**Cause:** The adopted log kept the backlog of a stream that no longer existed, and counted against the 16 MiB of all
ended commands.

**Fix:** Adoption trims the log to the retained 1 MiB, as the end of that stream would have.

**Test:** `ended_command_with_a_backlog_survives_a_restart` and the case `e2b/agent_restart_drops_command_with_backlog`.
