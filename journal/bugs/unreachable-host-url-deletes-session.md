# A session times out while its host's URL is unreachable and its heartbeats continue

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/unreachable_host_url_deletes_session`, showed it.

**Harm:** data loss. A client that keeps sending requests to its binding's URL loses the session.

**Promise:** R42 (time unreachable is not idle).

**Trigger:** connections to the host's URL pass no data, from the coordinators either. The host's own connections work.

**Runs:** three hosts, timeout 8 s: 3 of 3 fail, and the host has no fault after 20 s; `--control` (heartbeats blocked too) passes. One host: timeouts of 6, 15 and 20 s fail. Three hosts with 20 s or 40 s pass: the host becomes `unresponsive` after about 20 s, so the exposure is a timeout that ends within that delay. A client of the E2B adapter (20 s) kept its sandbox. **Former release:** fails too (20 s).

**Cause:** `start_idle_eviction` (`crates/core/lifecycle/src/cluster/session/timeout.rs:60-63`) takes the absence of `Unresponsive` for evidence that the host was reachable, but that fault is set late or never.

**Fix:** the leader [probes the URL](../expiry.md#evidence-of-usability) of each host that counts such a timeout every 2 s, and again before the deletion. The timeout starts again until that host has answered for a whole one.

**Tests:** the case; `orderings/expiry.rs`, `unreachable_host_url_does_not_count_toward_a_timeout`.
