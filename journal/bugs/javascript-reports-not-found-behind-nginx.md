# Behind nginx, a live sandbox looks gone while the adapter restarts

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** With the adapter stopped, `is_running` is false in both SDKs, and JavaScript's `commands.run` and `pty.create` raise `SandboxNotFoundError`. The sandbox still runs.

**Cause:** nginx answers 502 itself, which the SDKs read as a stopped sandbox. The adapter takes no part, and the nginx settings in `docs/e2b.md` do not prevent it.

**Fix:** Open. Add `error_page 502 504 = @unreachable;`, with a named location that returns 500, to the documented nginx settings. The case passes with that (`--error-page`).

**Test:** The case `e2b/javascript_reports_not_found_behind_nginx`.
