# 200 open streams block every SDK call of a client process

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** With 200 open streams, `commands.run`, `pause` and `kill` of another sandbox time out.

**Cause:** With HTTP/1.1 each stream takes a connection, and the SDKs open at most 200 to one address.

**Without TLS** no change of the server helps, so that is a limit. A listener recorded the requests of both SDKs with `E2B_HTTP_VERSION=2` and an
`http://` URL: `create` and `commands.run` use HTTP/1.1, and offer no upgrade.

**Fix:** With TLS the adapter offers HTTP/2. The nodes do not. A first examination had stopped at three mechanisms that work on a whole connection:

| HTTP/1.1 | For one stream |
|---|---|
| TCP's user timeout finds a client that does not read | The connection's task relays each body to hyper, with a timeout for each frame |
| A lost connection is recorded before its body is dropped, so it is no disconnect | That task owns the bodies, so the order holds. A reset is a disconnect. |
| A cut response aborts the connection | A relay that ends early fails the body, and hyper resets the stream |

**Plain HTTP/2 was worse than the bug.** Three unread Python handles with 3 MiB of output each blocked every later call of that process, even
`get_info`. That fits hyper's default windows of 2 MiB for a stream and 5 MiB for a connection.

| Option | Result |
|---|---|
| Reset a stalled stream early | Not tried. It fails a slow reader, and the client still holds the data. |
| Three streams for each connection | Not tried. An ended but unread response keeps its part of the window, clients assume 100 until they have the settings, and a browser has one connection. |
| GOAWAY for every client | Not tried. undici is expected to end its open streams on it, and the JavaScript SDK passes without it. |
| GOAWAY once a Python connection's streams could hold over 2.5 MiB | Chosen. An open stream counts as 2 MiB, and an ended one as what it was sent. |

The first try of that looked for the `User-Agent` `e2b-python-sdk/`, and changed nothing: the SDK's streams carry `connectrpc/`.

**Measured,** once each. 600 open streams took 300 connections and blocked nothing, so the SDK does not count a connection after its GOAWAY. 150 concurrent
commands all succeeded. At a round trip of 50 ms, ten commands in sequence took 190 ms each with HTTP/1.1 and 230 ms with HTTP/2, on a busy machine.

**What remains.** Requests that are sent before the GOAWAY arrives share a connection. At a round trip of 50 ms, eight threads each started a command that prints 3 MiB.
Reading one of them stalled until the others were disconnected; a new command was not affected. That did not happen on loopback or with HTTP/1.1. Refusing
the extra streams would fail ordinary concurrent calls. Any HTTP/2 server has this limit with that client, and the SDK's default is HTTP/2.

**Tests:** `cargo test --test http2`, and the cases `e2b/open_streams_block_client` and `e2b/http2_streams_are_independent`.

**A reset at the end of a closing connection.** The case failed once with `connection reset`. After its GOAWAY the server closed the socket as soon as it had
written the last response. The client's next WINDOW_UPDATE then got a TCP reset, which discards what the server's kernel still holds. With a
receive buffer of 4 KiB a Rust test failed in both of two runs. The server now reads until the client closes, for at most the client timeout.
