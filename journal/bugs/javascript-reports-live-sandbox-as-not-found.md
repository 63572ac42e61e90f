# The SDKs reported a live sandbox as missing or not running

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** While a host agent restarted, JavaScript's `commands.run` threw `SandboxNotFoundError`. After 10 s, `is_running` was false in both SDKs.

**Cause:** The JavaScript SDK turns 429 and 502 to 504 at the start of a stream into that error, whatever the message. Both SDKs read a 502 of
`/health` as false. The adapter used 502 for an unreachable host too.

**Fix:** `/health` gives 503 for an unreachable host. A stream of the JavaScript SDK ends with `failed_precondition` and the cause, unless the
sandbox is really missing or paused. Doing that for every client was rejected: Python reads the 502 correctly, as `SandboxUnreachableException`, and
programs catch that. No response is right for both SDKs, so the adapter reads `User-Agent`. A program that replaces that header keeps the wrong error.

**Test:** `javascript_stream_is_unavailable_only_for_a_sandbox_that_is_not_found`, `sandbox_whose_host_does_not_answer_is_not_reported_as_running`,
and the case `e2b/javascript_reports_live_sandbox_as_not_found`.
