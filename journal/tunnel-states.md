# How each end of a tunnel reaches the other

A tunnel has up to six connections: client, adapter or coordinator, host, supervisor, process 1, guest agent, server. Each
earlier fix mended one state on one hop, and broke another. This table was written before the code.

## The problem

Two hops cannot carry every signal. A Unix socket has no reset. `yamux` reports a reset as an end, and sends nothing when a
half-closed stream is dropped. And no hop saw any signal while it was blocked in a write.

| Option | Result |
|---|---|
| An abort message in the channel, and framing between supervisor and host | Two protocols, each with an old peer. The supervisor would have to frame ordinary responses too. |
| A timeout for half-closed streams in process 1 | It ends the leak, but a cut still looks complete. |
| **Frames from the host to the guest agent** | One protocol, negotiated for each tunnel. The hops between them never half-close, so their close is always an abort. |

These were compared by reasoning; only the last was built. The proxies and the agent share one relay, in `sandplane-tunnel`.

## States

"Closed" is an orderly end followed by a close of the whole socket, which the next write or keepalive probe reveals. "Blocked"
means that the other side does not read. The table holds with either side as A.

| | A | B | Required result | Test in `sandplane-tunnel` |
|---|---|---|---|---|
| 1 | Open | Open, blocked or not | No timeout, and no loss | `blocked_tunnel_stays_open` |
| 2 | Half-closed | Open | B gets all data and EOF, and can reply | `reply_follows_the_end_of_the_request` |
| 3 | Half-closed | Open and silent | A timeout or a reclaim frees every hop | `timeout_of_a_half_closed_tunnel_ends_every_relay` |
| 4 | Half-closed | Half-closed, A blocked | A gets all data and EOF, however late it reads | `complete_data_waits_for_a_blocked_receiver` |
| 5 | Closed | Open and writing, blocked or not | B gets all data and EOF, and then its writes fail | `closed_sender_loses_no_data_and_fails_later_writes` |
| 6 | Closed | Blocked for ever | The timeout for a blocked write ends it | `timeout_ends_the_wait_for_a_blocked_receiver` |
| 7 | Reset | Open | B gets a reset, after a server's data unless that is blocked | `reset_follows_the_data` |
| 8 | Reset | Half-closed | B gets a reset | `reset_reaches_a_half_closed_receiver` |
| 9 | Reset | Blocked | B gets a reset. A client's frees every hop within seconds; a server's waits for the client, or for `--client-timeout`. | `reset_passes_blocked_data` |
| 10 | A hop is gone: a pause, a crash or a kill | Open or half-closed | Each side whose input has not ended gets a reset | `lost_relay_resets_both_sides` |

Rows 4 to 6 are why the host closes a framed connection only after the agent has: its close discards whatever the supervisor and
process 1 still hold. Row 5 is why a relay that has stopped reading from a socket closes it only after its data is acknowledged.

## An agent of an earlier release

It does not answer the offer of frames, so its tunnels stay plain. The supervisor then delivers all that it holds after the host's
close, since that can be a complete upload (row 4). Rows 1 to 4 hold. In rows 6 and 9 the host is freed, so the sandbox can pause,
but the guest keeps the stream. In rows 7, 8 and 10 that agent or its process 1 turns a reset into an end, which no host can undo.
