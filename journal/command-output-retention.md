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

## Streams that only look open, and closes that only look like a disconnect

At first a new stream also skipped what an open stream had been sent, and every disconnect was confirmed. Both lost output
[silently](bugs/unreceived-output-counts-as-delivered.md).

| Option | Result |
|---|---|
| A new stream asks the adapters of the open ones what they have passed on | An adapter passes output on to a client that has vanished, so that answer proves nothing. |
| **An open stream confirms nothing** | A second client gets old output. It waits up to 1 s for a confirmation through another adapter, so that plain use repeats nothing. |
| Confirm only output that is older than some seconds | A proxy holds output for as long as its client is gone. |
| Confirm only without forwarding headers | A TCP proxy adds none, and a program would read old answers in production but not in development. |
| A notice on every stream that follows a disconnect | It recovers nothing, and adds a line to stderr or the terminal in plain use. |
| **Confirm only a command with input** | Only there can old output pass for the answer to new input. Any other stream has the whole output. |

## What remains

For a command with input, a close by a proxy that held output still counts as a disconnect. No rule can mend that. Take a client that
reads answer A and disconnects, and one whose proxy reads A and closes. Each then connects and sends more input. The adapter receives the
same bytes at the same times. The first client must not get A again, because it would take A for the next answer, and the second
must. The first is plain use, and the second needs a fault and sees an error on its first stream. The case is
`e2b/proxy_close_loses_interactive_output`.
