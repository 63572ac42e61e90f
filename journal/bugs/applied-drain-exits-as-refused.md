# An applied drain exited as refused

- **Found by** a model that wrote none of the code, testing the operator's tools.
- **Symptom.** `fleet drain --wait` exited with 1 for a lost host, which drained when it returned.
- **Cause.** Only a failed request of the wait was marked, not a wait that ended in another state.
- **Fix.** Both exit with 3.
- **Tests.** `applied_drain_of_a_lost_host_does_not_exit_as_a_refusal`, and the case
  `operator/applied_drain_exits_as_refused`.
