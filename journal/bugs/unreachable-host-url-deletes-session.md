# A session times out while its host's URL is unreachable and its heartbeats continue (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/unreachable_host_url_deletes_session`, is expected to fail. No fix was tried yet.

**Harm:** data loss. A client that keeps sending requests to its binding's URL loses the session.

**Promise:** R42 (time unreachable is not idle).

**Trigger:** connections to the host's URL pass no data, from the coordinators either. The host's own connections work.

**Runs:** three hosts, timeout 8 s: 3 of 3 fail, and the host has no fault after 20 s; `--control` (heartbeats blocked too) passes. One host: timeouts of 6, 15 and 20 s fail. Three hosts with 20 s or 40 s pass: the host becomes `unresponsive` after about 20 s, so the exposure is a timeout that ends within that delay. A client of the E2B adapter (20 s) kept its sandbox. **Former release:** fails too (20 s).

**Cause (read):** `start_idle_eviction` (`crates/core/lifecycle/src/cluster/session/timeout.rs:60-63`) takes the absence of `Unresponsive` for evidence that the host was reachable, but that fault is set late or never.

**Fix:** probe the host's URL before an `Expire` from `Elapsed`, and count the timeout again if the probe fails.
