# A host whose agent the replicas had refused expired when the store returned

Found by a model that wrote none of the code, testing the fixes of host registration.

**How it showed.** All nodes restarted, with or without an upgrade, during a store outage that outlasted the lease. One host had a
`resuming` session, so its agent could not register. When the store returned, its other sessions had `rollback_required` until
the agent's next attempt and report. A client that accepted the rollback lost the unsaved writes of a healthy VM. For upgrades
this was a regression of `missing-inventory-skips-restore-check.md`.

**Cause.** The leader deferred the host's degradation during the log check, but its timers kept counting, against R21. The grace period of
`stale-log-position-skips-restore-check.md` only turned `lost` into `expired`, which offers a rollback too.

**Fix.** While the check refuses a host's registrations, the leader restarts the timers of all its leases whenever it advances them. The
previous incarnation's lease so also covers the new agent's report. The grace period is gone.

**Rejected.** A grace period for `expired` too: 10 s is less than the `host_lost_timeout` that an upgrade promises, and a restart
of the timers needs no further state.

**Cost.** A dead host with a starting VM becomes `suspect`, `expired` and `lost` later by the duration of the store's check.

**Tests.** `time_in_which_registrations_are_refused_does_not_count_as_silence`, which also shows that a silent host still expires; the case
`recovery/refused_agent_expires_at_once`, with and without `--no-upgrade`.
