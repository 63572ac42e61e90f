# Regression: a store outage fails E2B's `connect` to a running sandbox with `on_timeout=kill`

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `e2b/store_outage_fails_connect_to_running_sandbox`, showed it.

**Harm:** `connect` hangs for 30 s and gives 503, although the sandbox is active, a native resume gives 200, and the timeout does not change.

**Promise:** docs/concepts.md, Availability (resumes of `active` sessions keep working while the store is down).

**Trigger:** a store outage, and a connect with a `timeout`.

**Runs:** 2 of 2 fail; `--control` (`autoPause`) passes. **Former release:** passes, in 0.01 s.

**Cause:** `crates/control/e2b/src/lifecycle.rs:94` writes even an unchanged timeout, and `crates/control/coordinator/src/handle.rs:150` (6dcc7801) now delays every such reply until it is archived.

**Fix:** the state has the index of the latest change of the timeout, and an update waits only until that is archived. Before the switch to version 6 it always waits.

**Tests:** the case; `orderings/expiry.rs`, `only_an_unarchived_change_of_a_timeout_waits_for_the_store`.
