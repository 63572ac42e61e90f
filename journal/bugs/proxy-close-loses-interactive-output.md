# A proxy's close loses the output that it held, for a command with input (a limit)

Found by a model that wrote none of the code, testing [the confirmation of streams](unreceived-output-counts-as-delivered.md).

**How it shows.** A proxy between client and adapter reads a line, and closes the stream. The client gets an error, and
`commands.connect` continues after that line without a notice.

**Why no fix exists.** The SDKs acknowledge nothing, and their `disconnect()` only closes the connection. Take a client that reads answer A
and disconnects, and one whose proxy reads A and closes. Each then connects and sends more input. The adapter receives the same bytes at
the same times, so it must answer both alike:

| Answer | The client that disconnected | The client behind the proxy |
|---|---|---|
| Skip A | Right | Misses A |
| Repeat A | Takes A for the answer to its new input | Right |
| Skip A, with a notice | Gets a false line in its terminal or stderr at every reconnect | Misses A, and knows it |

The first client is plain use. The second needs a fault, and has seen an error. Repeating A only if output precedes the next input would
pass the case, whose client sends none. It leaves these two clients as they are, and gives the first an old answer whenever a background
job prints first.

**The default.** Skip. A client that can send a header chooses for itself with `Sandplane-Replay-Offset`. The value is a position in the
command's log, rounded down to an entry, and not a count of output bytes: the log does not record how many it has discarded.

**Tests.** `replay_offset_repeats_confirmed_output`. The case `e2b/proxy_close_loses_interactive_output` asserts the skip and the replay.
