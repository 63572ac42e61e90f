# A create whose adapter dies leaves a sandbox that the SDKs cannot find

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** Without an `idempotency_key`, the session stayed until a native delete. `list` never showed it.

**Cause:** `list` omitted [every incomplete sandbox](interrupted-create-lacks-environment.md), and the caller never got its id.

**Fix:** `list` omits it only for its `timeout`, which is now the value of `e2b.staged`, and for at most 60 s. It then has the
metadata `e2b.incomplete` instead of its own, so a search by metadata does not select a sandbox without its `envs`. `kill`
removes it. Until then it occupies a host, unless the cluster's idle timeout pauses it.

**Rejected:** Deleting it after a timeout. A timer cannot tell a dead adapter from a slow create, or from a late repeat with a key.

**Test:** `interrupted_create_is_listed_after_its_timeout_and_can_be_killed`, and the case `e2b/killed_adapter_leaks_session`.
