# A create gave 201 without a binding

- **Found by** a model that wrote none of the code, testing the cluster with a recorded history.
- **Symptom.** A create that raced a drain gave 201 with an `evicting` session.
- **Cause.** The wait for the binding also ends when another event ends the binding, and the create did not check the state.
- **Fix.** It gives 503. A repeat gives 200 and the current state, as documented, so a client that retries still has to
  resume a session that is not `active`.
- **Rejected.** Resuming from the create: a slow first attempt could undo an eviction that followed its hedge's answer.
- **Tests.** `a_create_that_an_eviction_overtakes_does_not_answer_201`, and the case `core/create_returns_evicting_session`.
