# `list` omitted a sandbox whose VM was alive

**Found by:** A model that wrote none of the code, testing the fix of `list`.

**Symptom:** While an agent restarted, `list` succeeded without its sandboxes, so find-or-create code made a second one. A
sandbox that required a rollback was omitted too.

**Cause:** An [attempted fix](list-misreports-dead-host-sandbox.md) omitted each sandbox whose host did not answer.

**Fix:** That attempt is undone.

**Test:** `running_sandbox_of_a_silent_host_is_not_omitted` and the case `e2b/list_omits_live_sandbox`.
