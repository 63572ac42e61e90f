# A create gave 201 without a binding

- **Found by** a model that wrote none of the code, testing the cluster with a recorded history.
- **Symptom.** A create that raced a drain gave 201 with an `evicting` session.
- **Cause.** The wait for the binding also ends when another event ends the binding, and the create did not check the state.
- **Fix.** It gives 503 `create_interrupted`, as does a hedge that waited for the same binding. A repeat gives 200 and the
  current state, so at first the Rust client's retry returned an `evicting` session without a binding. It now resumes
  the session after that code. Its resume is fenced, so it cannot undo an eviction that follows the call.
- **Not changed.** If a response is lost and an eviction precedes the retry, the call returns the current state, as any
  repeat does. Nothing tells that retry from a later call, which must not wake the session.
- **Rejected.** Resuming from the create: a slow first attempt could undo an eviction that followed its hedge's answer.
- **Tests.** `a_create_that_an_eviction_overtakes_does_not_answer_201`,
  `a_client_whose_create_a_drain_overtakes_gets_a_binding`, and the case `core/create_returns_evicting_session`.
