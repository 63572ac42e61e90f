# `list` shows a dead host's sandbox as running, and then as paused (a limit)

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** The state is `running` until the lease ends, and then `paused`, although `connect` fails in both.

**Cause:** `list` maps the coordinators' state to E2B's two, without the checks of `get_info`. The SDKs cannot represent a third.

**Failed attempts:** All were undone.

1. Probing the hosts, and [omitting](list-omits-live-sandbox.md) the sandboxes for which `get_info` fails.
2. Failing the page that has such a sandbox. One paused sandbox that requires a rollback then hid every later page for good,
   and the only ways out, `kill` and the rollback, both discard work. With 800 hosts that state is normal.
3. Adding the metadata `e2b.unavailable` to a listed sandbox that requires a rollback. The state stayed wrong and the case still
   failed. `create` refuses keys with that prefix, so it would have broken a program that copies a listed sandbox's metadata.

**The default:** `list` keeps showing the sandbox, and `get_info` and `connect` fail with the cause. `paused` would be true only
if `connect` rolled back, which needs its owner's consent.

**Test:** The case `e2b/list_misreports_dead_host_sandbox` asserts that.

**Related:** [An `evicting` sandbox of a dead host](evicting-sandbox-reports-running.md).
