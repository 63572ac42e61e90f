# A guest request through a coordinator got a 4xx after it had woken its session

- **Found by** a model that wrote none of the code, comparing the API with its promise that a 4xx applies nothing.
- **Symptom.** A 429 if the limit on guest requests was reached during the resume, and the host's 409 if an eviction
  overtook the request. Either way the session had been restored for it.
- **Cause.** The resume and the forwarding are two steps, and the second can be refused.
- **Fix.** Unless the session was already active at the same epoch, such a refusal becomes 503 `not_forwarded`. The Rust
  client repeats that request, as it does after a 409.
- **Cost.** A new error code. A program that does not know it treats the outcome as unknown, where it could have repeated.
- **Rejected.** Holding the permit during the resume lets requests that wait for a drain use up the limit, and leaves the
  409. Plain `unavailable` forbids the repeat of a request that the guest never saw.
- **Tests.** `a_guest_request_that_has_woken_its_session_gets_no_4xx` and
  `a_guest_request_gets_no_429_if_the_limit_is_reached_during_its_resume`.
