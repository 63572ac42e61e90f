# A rollback of all replicas went unnoticed if the agents restarted too

Found by a model that wrote none of the code, testing restores and lost logs.

**How it showed.** After a power loss of the site that rolled back all three disks, an idle session resumed from
its older snapshot. Its new VM got the id of the lost one, so even a restore could choose the wrong snapshot.

**Cause.** The only evidence of lost commands was the applied index in each agent's memory.

**Fix.** An agent writes its identity and applied index to `log-position` in its data directory, and its successor
registers with them. The replica compares them with a linearizable state before it commits the new incarnation. The
leader also lists the store after such a restart; see `lost-log-serves-stale-snapshot.md`.

**Cost.** One write and sync of 512 bytes after a change of assignments, at most four a second, for which nothing
waits. One read barrier for each registration. `Register` has a new field.

**Rejected.** Syncing before each assignment is applied would add a sync to every resume, and make a stalled disk
block heartbeats. The store's objects cover the last 250 ms.

**Tests.** `restarted_agent_shows_the_loss_and_a_restore_recovers_the_last_save`; the case
`recovery/restarted_agents_hide_lost_log`.
