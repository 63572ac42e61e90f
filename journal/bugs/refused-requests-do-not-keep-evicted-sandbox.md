# Another user's create still leads to the deletion of an E2B sandbox that is receiving requests

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `e2b/refused_requests_do_not_keep_evicted_sandbox`, showed it.

**Harm:** data loss in plain use. Capacity pressure evicts a sandbox with `on_timeout=kill` and `auto_resume` off. The adapter refuses each later request (502 `paused`), none counts as activity, and the leader's count deletes the sandbox. The client never paused it. Python SDK 2.40.0 sends exactly this combination by default (read in its `sandbox_sync/sandbox_api.py:223,245,267`; the case sends the JSON itself). Only `connect` would save it. A drain's eviction should do the same (not run).

**Promise:** R42.

**Trigger:** 15 s without a request on a full cluster, and one create.

**Runs:** 3 of 3 fail; `--control` passes. **Former release:** fails too.

**Cause:** `crates/control/e2b/src/forwarding.rs:146-163` neither resumes nor postpones without `has_auto_resume`, whatever caused the eviction.

**Fix:** a request resumes a sandbox whose timeout a leader counts, since its client has not paused it. With a retention the adapter cannot tell the two apart, so it restarts the timeout and refuses the request.

**Tests:** the case, which CI requires.
