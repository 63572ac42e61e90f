# A tunnel that was cut before its 101 gave the guest's server EOF

**Found by:** A model that wrote none of the code, testing both SDKs on real guests.

**Symptom:** After a pause or a crash of the adapter, a server that had not yet answered an upgrade read a complete, empty input.

**Cause:** The guest agent set `SO_LINGER` only after the 101. Also, hyper's connection task shuts the socket down in an orderly way when its request
is dropped. It is the server's side of [new-tunnel-cut-looks-complete.md](new-tunnel-cut-looks-complete.md).

**Fix:** The option is set before the request is sent, and the connection runs in the request's future until the response's head has arrived.

**Test:** `close_of_an_unanswered_upgrade_resets_the_guest_port`, and the case `e2b/tunnel_cut_before_101_looks_complete`.
