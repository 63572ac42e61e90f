# A migration fails an SDK's input that is waiting (open)

A model that wrote none of the code found it with `agent/migration_fails_blocked_sdk_input`. A `send_stdin` that waits for its command, and any open `stream_input`, end with an error
at a migration. The caller sees that error, but cannot tell how much was written: 65,536 of 100,000 bytes in the case.

**Cause.** `session exec` repeats its input with `Sandplane-Input-Offset`. The adapter sends no offset, so it must not repeat.

**Considered, and not built.** The offset counts from the command's start, which the adapter cannot know: several adapters, and clients after a `connect`, write to one command.
A fix needs an id for each write in the guest agent's protocol, and so new templates, and the adapter must turn a stream into such writes.
