# Regression: after a pause or a fork, a command with much output stands still for up to 30 s (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `agent/pause_stalls_command_with_output`, is expected to fail. No fix was tried yet.

**Harm:** the command blocks on the hold of a reader that no longer exists; about 26 s measured after a resume. No data is lost.

**Promise:** e2b.md, `pause`: "Commands continue after the resume"; A8. e2b.md does say that a cut hold expires after 30 s, but not that every pause and fork incurs it, so this may be judged a stated cost.

**Trigger:** plain use with new templates: a stream is open at the pause or fork, and the command gets 1 MiB ahead of the last acknowledgement.

**Runs:** pause 2 of 2, and 1 exploratory; `--fork` 1 of 1. The control (disconnect first) has no stall.

**Former release:** no stall (pause, former guest programs).

**Cause (read, not proved):** the adapter's one release (`crates/guest/guest-agent/src/acknowledgements.rs:68`) cannot reach a paused guest, and nobody sends one to a fork. `process/holds.rs:11,52` counts 30 s on the guest's monotonic clock, which stands still during the pause.

**Suggested fix:** drop holds when a guest resumes from a snapshot (not a migration or an agent's restart), or let the adapter repeat its pending releases after the resume.
