# The status hid a lost log, and called a restore a lost quorum

- **Found by** a model that wrote none of the code, testing the operator's tools.
- **Symptom.** `fleet status` and the dashboard were green after a lost log, and while no replica could use the store.
  During a restore they and `SandplaneNoQuorum` reported a lost quorum.
- **Cause.** The overview lacked these conditions, and a replica's readiness included the recovery.
- **Fix.** The overview has `is_log_lost`, `is_recovering` and each replica's `is_store_failing`, and each fails `fleet
  status`. Only `/readyz` includes the recovery. That was chosen over excluding recoveries from the rules, which would
  hide a real loss of the quorum during one. Two rules are new: `SandplaneRecoverySlow` and
  `SandplaneReplicaStoreErrors`. Counting only failed checks of the store missed one that gets no answer, so a check of
  15 s counts too. The status message between replicas has changed.
- **Tests.** `overview_shows_a_lost_log_and_a_recovery_that_has_a_quorum`,
  `replicas_report_a_store_that_they_cannot_read`, a browser test, and the case
  `operator/status_misreports_restore_and_lost_log`.
