# A migration hangs `session exec -i`

**Found by:** A model that wrote none of the code, which drained a host before the command had read its input.

**Cause:** The migration cut the blocked `SendInput`. The client discarded that error, and sent nothing more.

**Fix:** Each `SendInput` of the client has an offset, the guest agent skips what it has already written, and the client
repeats the request. With an earlier template, or after a failed read of standard input, it exits with 3.

**Test:** `repeated_input_is_written_once`, and the case `agent/migration_hangs_exec_with_input`.
