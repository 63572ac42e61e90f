# A streaming upload hid the exit of the guest's server

**Found by:** A model that wrote none of the code, testing the E2B adapter and guest ports.

**Symptom:** A server exited in the middle of a chunked 200. Its client, which sent a line every 0.5 s, got no error for as long as it continued.

**Cause:** A regression of the fix of [the early success](early-success-truncates-request-body.md). The agent hid the server's EOF while the upload
advanced, and it also discards failed writes, so the upload always advanced.

**Fix:** A failed write shows that the server reads no more, and reveals the EOF.

**Cost:** TCP shows the difference between an exit and a half-close only after a write. The first one succeeds, so a client that sends nothing more
gets its error after the stall timeout of 11 s, and not at once as in 9804ebf.

**Test:** `exit_of_a_server_fails_its_response_while_the_upload_continues`, and the case `e2b/streaming_upload_hides_server_exit`.
