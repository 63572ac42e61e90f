# A restarted agent's lease expired while it waited for the coordinators

Found by a model that wrote none of the code, tracing the `needless_loss` of `chaos` on a busy machine. It also wrote the first patch.

**How it showed.** The disks of two replicas stalled for longer than the lease, and a healthy host's agent was restarted meanwhile. Afterwards all nine of
its sessions required a rollback, and the automatic policy discarded the writes of six to nine (`core/stalled_registration_expires_lease`).

**Cause.** The lease timers advanced with each quorum confirmation, which needs no disk. A restarted agent needs three commits to end its predecessor's
timer. An earlier fix covered only a heartbeat that waits for `RenewLease`.

**Fix.** The timers stop while a write or commit of the leader is over one heartbeat interval late, and while the log is compared with the hosts. The
first later agent gets one `suspect_timeout` to adopt the VMs. Only the first does, or a crash loop would keep a lease for ever.

**Cost.** A dead host's sessions are offered a rollback later, by the time for which commits were blocked. Nothing could have been committed in that time.

**Why the simulator missed it.** Its monitor took all time after an agent's end for explained silence, and no sequence stalled two disks for a lease. It now
excludes the time in which a running successor waits for a majority's disks. With the fix taken out (`r21_counts_silence_without_commits`), 3 of the first 150 seeds fail.

**Tests.** That planted bug, and `first_later_agent_gets_one_suspect_timeout_to_adopt_the_vms`.
