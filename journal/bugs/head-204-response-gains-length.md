# A 204 response to HEAD gains `Content-Length: 0`

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** The server sends no length, and the client gets 0. With GET it gets none.

**Cause:** `preserve_missing_length` (`crates/core/protocol/src/proxy.rs:146`) leaves out 204, so the router adds the length.

**Fix:** The size of a 204's body is hidden too.

**Test:** The case `e2b/head_204_response_gains_length`.
