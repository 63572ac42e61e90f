# The switch deletes a session that was evicted (paused) with 202 during the upgrade

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/upgrade_ignores_pause_of_timed_out_session`, showed it.

**Harm:** data loss. The session is deleted one timeout after `rules are upgraded`.

**Promise:** R42 (a confirmed cancellation wins); docs/api.md, Expiry.

**Trigger:** the ordinary rolling upgrade. With new coordinators and an old agent, a `delete_on_timeout` session times out, and stays `idle` for the whole roll. Its client sends `evict` (what the adapter's pause sends), and gets 202.

**Runs:** 3 of 3 fail; `--control` (the same call after the switch) passes. **Former release:** not applicable; it deletes within a second, so this window is new.

**Cause:** `crates/core/lifecycle/src/cluster/session/transitions.rs:95` clears only `timeout_stage`, which is `Off` before version 6. `legacy_timeout_epoch` stays, and `session/timeout.rs:110` arms it at the switch.

**Fix:** before the switch, the coordinator turns the policy of a marked session off and on before it replies. That clears the mark under the former rules too.

**Tests:** the case; `orderings/expiry.rs`, `evict_call_or_extension_before_the_switch_clears_the_mark_of_a_timeout`.
