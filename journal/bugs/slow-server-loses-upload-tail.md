# A half-closed server lost the last 0.4 MB of an upload

**Found by:** A model that wrote none of the code, testing the E2B adapter and guest ports.

**Symptom:** A server answered 200, shut down its writing side and read at 1.6 MB/s. 8 of 18 uploads lost 37 to 355 kB, and each client got 200.

**Cause:** The fix of [the early success](early-success-truncates-request-body.md) took the upload for ended when hyper dropped the body. hyper does that when
it has copied the last frame into its write buffer. It then read the server's EOF, and closed the connection without a flush.

**Fix:** The upload ends when the body is dropped and hyper has flushed since its last write. hyper flushes the socket only with an empty buffer.

**Rejected:** Hiding the EOF while any write is blocked, which has no timeout: a response that ends with its connection would never complete
if the server stopped reading.

**Cost:** An early 2xx also waits until those bytes are in the socket.

**Test:** `last_frame_that_exceeds_the_socket_buffers_reaches_a_half_closed_server`, and the case `e2b/slow_server_loses_upload_tail`.
