# The switch deletes a session that was evicted (paused) with 202 during the upgrade (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/upgrade_ignores_pause_of_timed_out_session`, is expected to fail. No fix was tried yet.

**Harm:** data loss. The session is deleted one timeout after `rules are upgraded`.

**Promise:** R42 (a confirmed cancellation wins); docs/api.md, Expiry.

**Trigger:** the ordinary rolling upgrade. With new coordinators and an old agent, a `delete_on_timeout` session times out, and stays `idle` for the whole roll. Its client sends `evict` (what the adapter's pause sends), and gets 202.

**Runs:** 3 of 3 fail; `--control` (the same call after the switch) passes. **Former release:** not applicable; it deletes within a second, so this window is new.

**Cause:** `crates/core/lifecycle/src/cluster/session/transitions.rs:95` clears only `timeout_stage`, which is `Off` before version 6. `legacy_timeout_epoch` stays, and `session/timeout.rs:110` arms it at the switch.

**Fix:** the version 5 transition cannot change. Before the switch, let the coordinator answer an evict of a marked session only after two `UpdateExpiryPolicy` commands (off, then on), which clear the mark under the old rules too; or refuse it; or do not arm legacy marks at the switch. See also former_leader_deletes_extended_session.
