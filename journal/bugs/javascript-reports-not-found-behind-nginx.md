# Behind nginx, a live sandbox looks gone while the adapter restarts

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** With the adapter stopped, `is_running` is false in both SDKs, and JavaScript's `commands.run` and `pty.create` raise `SandboxNotFoundError`. The sandbox still runs.

**Cause:** nginx answers 502 itself, which the SDKs read as a stopped sandbox. The adapter takes no part, and the nginx settings in `docs/e2b.md` do not prevent it.

**Fix:** The adapter is down and the SDKs are E2B's, so only the proxy can change the answer. docs/e2b.md now has nginx settings that replace its own 502 and 504. A proxy without them still causes the wrong answer.

**Test:** The case `e2b/javascript_reports_not_found_behind_nginx` reads the settings from the manual. It fails with `--default-nginx`.
