# The former CLI still loses output with exit code 0 on new templates

Found by a model that wrote none of the code, testing the fixes after 0cb8704b. Its case is `agent/former_cli_loses_command_output`.

**Harm:** after a drain, `session exec` printed 6.5 to 7.9 MB of 30.9 MB and exited with 0. Only the notice on stderr shows it. This is the known `migration_discards_command_output`, left open for mixed versions.

**Promise:** complete streams; CHANGELOG: "Build QEMU templates again: their sessions lose nothing, and those of earlier ones get an error". That entry does not say that clients must be upgraded.

**Trigger:** the former CLI, new servers and guest programs, a reader at 2 MB/s, and a migration.

**Runs:** 3 of 3 exploratory, plus the case; the new CLI got every byte. The case needs RELEASED_PROGRAM.

**Former release:** has it too.

**Cause:** the gap becomes an error only in the client (`crates/guest/guest-agent/src/command_events.rs`, `read_message`). For a continuation without a reader id, the agent still sends the notice and the real exit code (`process/output.rs:158-160`).

**Fix:** the agent ends a stream with `data_loss` at a gap, if its request has both offset headers and no reader id. The former CLI then exits with 1, and the former adapter passes the error on. A request with a reader id keeps the notice, because the adapter adds both headers to a client's `Sandplane-Replay-Offset: 0`, and detects the gap of a continuation itself.

**Test:** `agent_fails_a_continuation_with_a_gap_if_its_client_has_no_reader_id`, which failed first.

**Cost:** a native client that sends both headers to read all kept output gets the error if some was discarded, and must omit `Sandplane-Event-Offsets`. A former client with a former template still loses output, since neither has changed.
