# Regression: after a pause or a fork, a command with much output stands still for up to 30 s

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `agent/pause_stalls_command_with_output`.

**Harm:** the command blocks on the hold of a reader that no longer exists; about 26 s measured after a resume. No data is lost.

**Promise:** e2b.md, `pause`: "Commands continue after the resume"; A8. e2b.md does say that a cut hold expires after 30 s, but not that every pause and fork incurs it, so this may be judged a stated cost.

**Trigger:** plain use with new templates: a stream is open at the pause or fork, and the command gets 1 MiB ahead of the last acknowledgement.

**Runs:** pause 2 of 2, and 1 exploratory; `--fork` 1 of 1. The control (disconnect first) has no stall.

**Former release:** no stall (pause, former guest programs).

**Cause:** the adapter's one release (`crates/guest/guest-agent/src/acknowledgements.rs:68`) cannot reach a paused guest, and nobody sends one to a fork. `process/holds.rs:11,52` counts 30 s on the guest's monotonic clock, which stands still during the pause.

**Fix:** the first handshake of a QEMU that has received no page from a migration has `is_restored`. Process 1 then sends `SIGURG` to the agent, which releases all holds. A return that cancels an eviction restores nothing, so a reader repeats a failed release for 13 s. Two other designs were rejected: a timeout on the wall clock misses forks and short pauses, and a shorter timeout would lose output across a restart of the host's agent.

**Test:** `restore_releases_a_hold_that_would_otherwise_last` for the guest, and the case, which is required, for the host's part.

**Cost:** the agent wakes once in each resume. A client that is blocked during an eviction and a resume can no longer continue beyond the last 1 MiB, and gets `data_loss`.
