# Behind a default nginx a background command blocked until its end

**Found by:** A model that wrote none of the code, testing the E2B adapter and guest ports.

**Symptom:** `commands.run("sleep 20", background=True)` returned after 20 s, and `pty.create` timed out, in both SDKs.

**Cause:** nginx uses HTTP/1.0 by default, and holds a response without chunks until its buffer is full. That included a stream's start event.

**Fix:** The adapter adds `X-Accel-Buffering: no` to a Connect stream for an HTTP/1.0 caller. A guest port's server can send that header itself.

**Test:** `command_stream_for_an_http_1_0_caller_disables_proxy_buffering`, and the case `e2b/default_nginx_blocks_background_commands`.
