# A blocked tunnel whose client had gone kept its sandbox running

Found by a model that wrote none of the code, testing the fixes for tunnels.

**How it showed.** With a timeout of 3 s the sandbox was still `active` after 151 s.

**Cause.** No hop looked at the sender's connection while it was blocked in a write.

**Fix.** Each relay, the supervisor and process 1 poll it once a second. A reset discards the blocked data, and takes up to 2 s for each
hop. A sender that has closed after an orderly end is no reset: its data waits for up to 15 minutes for each proxy.

**Rejected.** Aborting at any socket error, and the supervisor's poll for a tunnel without frames. Both would cut a complete upload that
a slow server has yet to read.

**Test.** `reset_passes_blocked_data`, `reset_ends_a_relay_whose_agent_does_not_read`, and the cases `e2b/blocked_tunnel_prevents_timeout`
and `e2b/tunnel_states`, which alone covers the supervisor.
