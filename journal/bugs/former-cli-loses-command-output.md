# The former CLI still loses output with exit code 0 on new templates (open)

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case, `agent/former_cli_loses_command_output`, is expected to fail. No fix was tried yet.

**Harm:** after a drain, `session exec` printed 6.5 to 7.9 MB of 30.9 MB and exited with 0. Only the notice on stderr shows it. This is the known `migration_discards_command_output`, left open for mixed versions.

**Promise:** complete streams; CHANGELOG: "Build QEMU templates again: their sessions lose nothing, and those of earlier ones get an error". That entry does not say that clients must be upgraded.

**Trigger:** the former CLI, new servers and guest programs, a reader at 2 MB/s, and a migration.

**Runs:** 3 of 3 exploratory, plus the case; the new CLI got every byte. The case needs RELEASED_PROGRAM.

**Former release:** has it too.

**Cause:** the gap becomes an error only in the client (`crates/guest/guest-agent/src/command_events.rs`, `read_message`). For a continuation without a reader id, the agent still sends the notice and the real exit code (`process/output.rs:158-160`).

**Suggested fix:** the agent ends a stream with `data_loss` if its request has both `Sandplane-Event-Offsets` and `Sandplane-Replay-Offset`, and meets a gap. At least name the client's upgrade in the changelog.
