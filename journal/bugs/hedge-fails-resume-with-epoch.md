# A resume with an epoch failed on its own hedge

- **Found by** a model that wrote none of the code, testing the CLI with a slow store.
- **Symptom.** `session resume --epoch N` exited with 3 after 5.5 s, although it made the session active.
- **Cause.** The first attempt raised the epoch, so the hedge got `stale_epoch`, which ends the call.
- **Fix.** All attempts of a call carry one request id. The session keeps the id of the resume that last raised its
  epoch, if that resume named one, and a repeat with this id joins it.
- **Rejected.** Waiting longer for the first attempt: it times out after 30 s, or its response is lost. Joining without
  an id: another client's request with the old epoch would succeed.
- **Cost.** One optional number in the session's extension.
- **Tests.** `resume_with_an_epoch_is_repeatable_only_by_its_own_call`, `orderings/duplicates.rs`, and the case
  `clients/hedge_fails_resume_with_epoch`.
