# An overloaded coordinator answered 503 instead of 429

- **Found by** a model that wrote none of the code, testing a wave of resumes beyond `--max-requests`.
- **Symptom.** Every resume was committed, and older ones got 503 `unavailable`. Nothing slowed the wave down.
- **Cause.** The limit on waiting requests applied after the commit, where only a 503 is true.
- **Fix.** A request that expects a transfer takes its slot before the commit, and gets 429 without one. A resume of an
  `active` or `evicting` session needs none, so it still works while a store outage fills the limit.
- **Later.** A restore still displaced other waiters with 503; see `displaced-waiter-answers-unavailable.md`.
- **Cost.** At the limit, a return to a draining host no longer hastens its upload until it is admitted.
- **Tests.** `resumes_beyond_the_limit_get_429_and_apply_nothing`, and the case `core/overload_answers_unavailable`.
