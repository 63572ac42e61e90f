# Undoing the upgrade deletes a session whose timeout was extended with 200

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `lifecycle/former_leader_deletes_extended_session`, showed it.

**Harm:** data loss. The session was deleted 1 s after its idle timeout was set to 3600 s.

**Promise:** R42; docs/runbook.md ("the same steps undo the upgrade").

**Trigger:** under a new leader before the switch, a `delete_on_timeout` session times out and stays `idle`. The client extends the timeout, and gets 200. Then an old replica leads. The case uses the undo; an election in a mixed cluster should do the same (not run).

**Runs:** 2 of 2 fail; `--control` (the upgrade is completed) passes. **Former release:** it has the same transition, but deletes within a second. The new leader keeps the window open for the whole canary.

**Cause:** `crates/core/lifecycle/src/cluster/session/expiry.rs:223` suspends deletions, while `session/timeout.rs:82` still writes the mark. `set_idle_timeout` (`session/transitions.rs:120`) leaves it, and the old leader acts on it at once.

**Fix:** as for [an evict call](upgrade-ignores-pause-of-timed-out-session.md). A refusal would have failed E2B's `connect`. The cost is that the session stays until its next resume.

**Tests:** the case; `orderings/expiry.rs`, `evict_call_or_extension_before_the_switch_clears_the_mark_of_a_timeout`.
