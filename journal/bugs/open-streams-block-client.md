# 200 open streams block every SDK call of a client process (open)

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** With 200 open streams, `commands.run`, `pause` and `kill` of another sandbox time out.

**Cause:** With HTTP/1.1 each stream takes a connection, and the SDKs open at most 200 to one address.

**Attempt:** HTTP/2 in the adapter, examined and not built.

- Without TLS no change of the server helps. A listener recorded the requests of both SDKs with `E2B_HTTP_VERSION=2` and an
  `http://` URL: `create` and `commands.run` use HTTP/1.1, and offer no upgrade.
- With TLS the SDKs negotiate HTTP/2, but the change is not small. The server, which all nodes share, detects a client that does
  not read through TCP's user timeout, which HTTP/2's flow control bypasses. It tells a disconnect from a failure, and aborts a
  cut response, for a whole connection. The delivery of command output depends on these, and each would need a version for one
  stream.

**Test:** The case `e2b/open_streams_block_client`, an expected failure.
