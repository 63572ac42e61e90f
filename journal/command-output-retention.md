# Where a command's next stream starts

A pause, a drain or a restart cuts a command's stream, and loses what was in transit. E2B's SDKs send neither an offset nor an
acknowledgement, so the guest agent cannot know what a client has.

| Option | Result |
|---|---|
| Start after the last output that was sent | It silently loses what the hops had buffered, which can be megabytes. |
| Always start at the beginning | It loses nothing, but `disconnect()`, `connect()`, `send_stdin()` reads an old answer. That is plain use, and the example does it. |
| Repeat the last few seconds | It has the same fault, and a client cannot tell where the repetition ends. |
| The adapter acknowledges each chunk | It is nearly exact, but adds a guest request to every chunk of every command. |
| **The adapter confirms a stream when its client disconnects** | Plain use repeats nothing. A broken stream is repeated from its start. It costs one request for each disconnect. |

These were compared by reasoning; only the last was built.

The confirmation has the number of events that the adapter passed on, because the agent has usually sent more. The adapter keeps the
stream open, and delays each `connect` to that sandbox, until the agent has answered. The adapter does not confirm while the client is behind, or after the
connection has timed out.

The log is a sparse memory file, because process 1 can keep a descriptor for the next agent but not a buffer. It costs up to 1 MiB
of guest memory for each running command and 16 MiB for the ended ones, and a copy of each chunk. Output that a slower
stream has yet to read costs up to 64 MiB more ([why](bugs/slow-second-client-loses-output.md)).

## What remains

- A close by a proxy in front of the adapter looks like a disconnect, so the output that the proxy held is not repeated.
- A `connect` that reaches another adapter before the confirmation has arrived finds an open stream, and starts at its offset.
- If the adapter's machine vanishes, its stream looks open until the host's `--client-timeout`. A `connect` in that time starts at that
  stream's offset. Starting every second client at the confirmed offset would close this, but repeats output in plain use.
