# The JavaScript SDK's `kill` destroyed a sandbox and returned false

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** With the host agent down for 40 s, one `kill` of a live sandbox returned false, which means that there was none.

**Cause:** The first `DELETE` committed and gave 503. That SDK ignores `Should-Retry: false` and repeats any 502 or 503, and the repeat found a deleted
session. By its source, the same repeat makes a second sandbox of a `create`, and false of a `pause`.

**Fix:** A 5xx of these three calls has a `Retry-After` of 24 days, the most that it accepts, for that SDK, which makes no retry beyond its request's timeout. A 504 would also prevent
the retry, but the caller would lose the type `ServiceBusyError`.

**The first fix was incomplete.** It sent a day, and knew the SDK only by its `User-Agent`. Another such model, testing that fix, set the longest
`requestTimeoutMs`, so the SDK slept for that day, and set its own `User-Agent`, so `kill` returned false again (`e2b/javascript_long_timeout_blocks_failed_call`).
The header `lang` now identifies the SDK too. With a timeout within 0.65 s of the longest, a call that fails at once still sleeps.

**Cost:** As in Python, the caller sees such a failure and must repeat the call.

**What stays.** The SDK repeats a `kill` or `pause` whose connection broke (`e2b/javascript_kill_after_lost_reply_is_false`). That repeat has the same bytes as a
second call of the user, which must return false, so the adapter cannot answer both correctly. It is a documented limit, and the case asserts that the sandbox is gone.

**Test:** `javascript_sdk_is_told_not_to_repeat_a_failed_create_kill_or_pause`, and the case `e2b/javascript_kill_reports_not_found`.
