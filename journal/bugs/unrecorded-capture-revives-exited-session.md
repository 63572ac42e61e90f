# A session that was dead with `vm_exited` became idle

Found by the simulator, in `swarm` seed 3308 and seven later ones.

**How it showed.** A client read `dead` with `vm_exited`, which is permanent, and later `idle`. The VM had stored its first
manifest, and lost power before it could report that. Then all replicas restarted.

**Cause.** After such a restart a manifest that the log lacks is noted, because a lost command may have recorded it, and a
resume made it the saved snapshot of any dead session.

**Fix.** A noted capture is used only if the session needs a rollback or can revive anyway. An exit is reported by an agent
that has the VM's disk, and that agent's log position has been compared with the log.

**Cost.** If all three disks lose the record of a session's first checkpoint, and its host loses both the VM and the last
250 ms of its log position, the session stays dead. Its objects are kept, and a restore of a backup recovers it.

**Rejected.** Holding back the exit until the store is listed: a store outage would then block the host's other reports.

**Test.** `unrecorded_capture_revives_a_session_of_a_lost_host_but_not_of_an_exited_vm`.
