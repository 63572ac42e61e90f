# A half-closed tunnel was cut while its server was reading

**Found by:** A model that wrote none of the code, testing the fix of half-closed tunnels.

**Symptom:** A server that took 75 s to read its input could not reply.

**Cause:** The timeout of 60 s began when a relay read the end, while later socket buffers held megabytes.

**Fix:** The server may be silent for 15 minutes, and the timeout resets the client. A client that has closed its whole
connection fails a keepalive probe once its kernel forgets the socket, which ends the relay sooner. The cost, by the
kernel's defaults: a server that ignores the end of its input keeps its sandbox running for about 90 s for each proxy,
instead of 60 s in all.

**Test:** The case `e2b/half_closed_tunnel_loses_reply`.
