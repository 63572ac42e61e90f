# A HEAD response of a guest port gained `Content-Length: 0`

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** The server names no length, and the client gets 0, although GET has a body.

**Cause:** Each hop's axum router sets the header from the size of the empty body.

**Fix:** The guest agent, and the function with which the host, the coordinator and the adapter rewrite a response, hide that size. The
case still failed after that: the adapter's reloadable router is inside a second one, which needs the same. A later test showed that a 304 had been left out.

**Test:** `head_response_without_a_length_gains_none`, `response_without_a_length_gains_none` and the case `e2b/head_response_gains_length`.
