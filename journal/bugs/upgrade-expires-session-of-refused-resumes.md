# The switch ends a retention although its client kept trying to resume

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/upgrade_expires_session_of_refused_resumes`, showed it.

**Harm:** data loss. The client gets six 503s, the first before `expires_at`, and then 410.

**Promise:** R42; docs/api.md, Expiry.

**Trigger:** a retention that started under the former release ends during the roll, while resumes get `no_capacity` because a host is drained. The switch comes between two retries.

**Runs:** 2 of 2 fail; `--control` (this release throughout) passes. **Former release:** not run; it has no postponement.

**Cause:** `crates/control/coordinator/src/controllers/expiry.rs:114` cannot postpone before the switch. `upgrade_policies` (`crates/core/lifecycle/src/cluster/rules.rs:156`) restarts timeouts, but keeps `retention_start`, so the new leader deletes at once.

**Fix:** the cluster counts as serving only from the switch on.

**Tests:** the case. The simulator has no leader that starts a retention under version 5.
