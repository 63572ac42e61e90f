# `list` showed a dead host's sandbox as running, and then as paused

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** The state was `running` until the lease ended, and then `paused`, although `connect` failed in both.

**Cause:** `list` mapped the coordinators' state to E2B's two, without the checks of `get_info`.

**Fix:** `list` probes the hosts of its matches, concurrently and once each, and omits the sandboxes for which
`get_info` fails. An empty answer would make a caller replace a sandbox that can still return, so a query for both
states without another match fails with that error, which names the sandbox. The cost is one request for each host, and
10 s for each page while a dead host has its lease.

**Test:** `sandbox_that_requires_a_rollback_is_neither_listed_nor_denied`,
`sandbox_whose_host_does_not_answer_is_not_reported_as_running` and the case `e2b/list_misreports_dead_host_sandbox`.

**Rejected:** A third state, which the SDKs cannot represent. Failing every listing with such a match, which lets one
crashed VM hide all other sandboxes until an operator acts.
