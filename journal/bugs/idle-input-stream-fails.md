# An input stream failed when it paused

**Found by:** A model that wrote none of the code, testing the E2B adapter.

**Symptom:** `stream_input` failed as "unreachable" after `--client-timeout` without input.

**Cause:** The adapter and the host limit each gap in a request body.

**Fix:** Between two messages of that call the adapter lifts its own limit, and sends the host a keepalive message every
2 s. TCP probes still end the stream of a vanished client.

**Test:** `input_stream_pauses_for_longer_than_the_client_timeout` and the case `e2b/idle_input_stream_fails`.

**Rejected:** Ignoring the timeout's error and reading on: a wrapper of the body ends it after an error, so the input
would have been cut silently.
