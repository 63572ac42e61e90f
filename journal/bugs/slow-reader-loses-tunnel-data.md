# A client that still reads a half-closed tunnel is cut after 60 s

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** A client that read 2 MB in 100 s lost the end of the data or its reply.

**Cause:** The timeout began when a proxy read the server's end, while later socket buffers held megabytes.

**Fix:** The client has 15 minutes, [like the server](half-closed-tunnel-loses-reply.md). No proxy sees the buffers of a later
hop, so a client that needs longer for them is still cut.

The manual at first said that a client may also leave data unread for that long. Another model that wrote none of the code showed a
reset after 150 s. That is `--client-timeout`, which security.md gives for all unread data and which also finds vanished clients, so the
sentence was corrected and the timeout kept.

**Cost:** A client that ignores EOF keeps its sandbox running for 15 minutes instead of 60 s.

**Test:** `silent_caller_has_15_minutes_to_read_buffered_data`, and the case `e2b/slow_reader_loses_tunnel_data`.
