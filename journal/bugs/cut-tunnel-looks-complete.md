# A cut tunnel looked complete

**Found by:** A model that wrote none of the code, testing tunnels.

**Symptom:** After a pause both the client and the server read part of their data, and then a normal end.

**Cause:** A failed relay only dropped its sockets, and the next hop forwarded that as a half-close. yamux also reports
a reset as a normal end.

**Fix:** A relay's TCP sockets have a zero linger until their shutdown. The supervisor resets a stream whose Unix socket
is closed in both directions, the init then resets its connection to the agent, and the agent its connection to the
server.

**Test:** `tunnel_forwards_a_reset_in_either_direction`, `only_an_orderly_end_shuts_down_the_agent_connection`,
`reset_of_an_upgraded_connection_reaches_the_guest_port` and the case `e2b/cut_tunnel_looks_complete`.

A reset from inside the guest [needed frames](tunnel-hides-server-reset.md).
