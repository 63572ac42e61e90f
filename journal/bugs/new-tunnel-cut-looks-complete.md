# A tunnel that is cut just after its 101 ends with EOF

**Found by:** A model that wrote none of the code, testing the latest fixes.

**Symptom:** When a proxy exited, about 2 of 1,000 new tunnels ended with EOF instead of a reset.

**Cause:** The relay's task set `SO_LINGER`, and the 101 could be written before that task first ran.

**Fix:** `into_tunnel` sets it, before the response is returned.

**Test:** `tunnel_that_is_dropped_before_its_relay_starts_resets_the_caller`, and the case `e2b/new_tunnel_cut_looks_complete`.
