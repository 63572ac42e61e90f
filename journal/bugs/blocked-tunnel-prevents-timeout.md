# A blocked tunnel whose client has gone keeps its sandbox running (open)

Found by a model that wrote none of the code, testing the fixes for tunnels.

**How it shows.** With a timeout of 3 s the sandbox was still `active` after 151 s.

**Cause, from reading.** Nothing polls the sender's socket while the relay is blocked in a write.

**Not tried yet.** Poll both sockets for errors during that write.

**Test.** The case `e2b/blocked_tunnel_prevents_timeout`.
