# `list` omitted a sandbox whose VM was alive

**Found by:** A model that wrote none of the code, testing the fix of `list`.

**Symptom:** While an agent restarted, `list` succeeded without its sandboxes, so find-or-create code made a second one. A
sandbox that required a rollback was omitted too.

**Cause:** The [earlier fix](list-misreports-dead-host-sandbox.md) failed only a listing that was otherwise empty.

**Fix:** A page fails if `get_info` fails for one of its sandboxes. The cost: one sandbox that requires a rollback fails
the pages that it matches until it is killed or resumed. The error names it.

**Test:** `running_sandbox_of_a_silent_host_is_not_omitted`,
`sandbox_that_requires_a_rollback_fails_the_listings_that_it_matches` and the case `e2b/list_omits_live_sandbox`.

**Rejected:** Listing it as `paused` with a marker in its metadata, which a program that reads only the state takes for
saved.

**Open:** An `evicting` sandbox of a dead host is `running` until the lease ends
(`e2b/evicting_sandbox_of_dead_host_reports_running`), because it has no address to probe. Reading its host's state passed
a test with mock coordinators, and failed with real ones: the adapter's client token may not read hosts. A fix needs that
state in the session.
