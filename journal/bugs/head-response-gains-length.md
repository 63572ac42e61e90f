# A HEAD response of a guest port gains `Content-Length: 0` (open)

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** The server names no length, and the client gets 0, although GET has a body.

**Cause:** Each hop's axum router sets the header from the size of the empty body.

**Not attempted:** The guest agent, the host, the coordinator and both routers of the adapter would have to hide that size.

**Test:** The case `e2b/head_response_gains_length`, an expected failure.
