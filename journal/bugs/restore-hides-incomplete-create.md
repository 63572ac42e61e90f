# A restore makes an interrupted create look complete

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** The adapter dies during a create, and `connect` gives 412. After a restore and the rollback that it requires, `list` shows the sandbox's metadata, `connect` succeeds, and commands run without `envs`.

**Cause:** `is_incomplete` (`crates/control/e2b/src/sandbox.rs:62`) requires an `idle_timeout_generation` of 0, and `mark_unverified` (`crates/core/lifecycle/src/cluster/recovery.rs:247`) raises it for every session.

**Fix:** The API shows `idle_timeout_version`, which a restore does not raise, and the adapter tests that. The cost: if a restore loses the update that completed a create, which takes a store outage that outlasts the replicas, the sandbox counts as incomplete until its idle timeout is set through the API.

**Test:** The case `e2b/restore_hides_incomplete_create`.
