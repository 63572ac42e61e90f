# `list` showed a dead host's sandbox as running, and then as paused

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** The state was `running` until the lease ended, and then `paused`, although `connect` failed in both.

**Cause:** `list` mapped the coordinators' state to E2B's two, without the checks of `get_info`.

**Fix:** `list` probes the hosts of its matches, concurrently and once each, and fails if `get_info` fails for one of them. The
cost is one request for each host. The first fix [omitted them](list-omits-live-sandbox.md).

**Test:** `sandbox_that_requires_a_rollback_fails_the_listings_that_it_matches`,
`sandbox_whose_host_does_not_answer_is_not_reported_as_running` and the case `e2b/list_misreports_dead_host_sandbox`.

**Rejected:** A third state, which the SDKs cannot represent.
