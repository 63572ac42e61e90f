# `verify` answered `suspect` for an intact snapshot

- **Found by** the process tests, on a loaded machine, as soon as their client hedged.
- **Symptom.** `POST /v1/sessions/{id}/verify` returned 200 with `integrity: suspect`, which is no verdict.
- **Cause.** Each request marks the snapshot suspect until a later read. The hedge did so after the first request's read
  had begun, and the first request answered as soon as its own read was recorded.
- **Fix.** The request also waits until no suspicion is pending, and answers from that state.
- **Cost.** A hedged verification waits for a second read.
- **Test.** `a_verification_does_not_report_the_suspicion_of_its_own_hedge`.
