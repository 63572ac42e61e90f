# `bench` and `check` passed with 19 of 20 sessions dead, or with no answer

- **Found by** a model that wrote none of the code, testing the project's checks against a damaged store and paused replicas.
- **Symptom.** Exit code 0 with 57 `session_dead` errors, and with 16 of 16 requests unanswered.
- **Cause.** The checker ignored refusals, only the audit's sample was read at the end, and the audit excused a session
  that it had never seen. A session with too many possible states passed the audit uncompared.
- **Fix.** `session_dead` for a saved session and `not_found` for a created one are violations unless a delete or allowed
  damage explains them. `bench` reads every used session until it has settled. Only a `not_found` excuses an audit, and one
  that compared nothing fails. `bench`, `check` and a scenario fail if no answer was verified.
- **Cost.** One more read of each used session. The simulator skips it, because its monitor sees every session.
- **Tests.** `refusal_as_dead_or_missing_needs_a_cause`, `audit_without_any_answer_fails`,
  `audit_of_a_session_with_too_many_possible_states_fails`, and the cases `tools/bench_passes_with_lost_sessions` and
  `tools/bench_passes_without_answers`.
