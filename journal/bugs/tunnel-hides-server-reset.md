# A reset in the guest reached a tunnel's client as a normal end

**Found by:** A model that wrote none of the code, testing the fixes for tunnels.

**Symptom:** After a server's reset the client read its data, and then EOF. So did it after a kill of the agent or a reboot.

**Cause:** The agent closed its connection normally, and neither `yamux` nor the supervisor's Unix socket can forward a reset.

**Fix:** The host and the agent [frame the tunnel](../tunnel-states.md), and only an orderly end has a last frame. The agent's
connection to the server has a zero linger until its shutdown, so a killed agent resets it too.

**Cost:** Two bytes for each chunk, and two more descriptors in the agent and one in the supervisor for each tunnel. It needs a
rebuilt template: an earlier agent has already turned the reset into an end.

**Test:** `framed_tunnel_has_a_last_frame_only_after_an_orderly_end`, `reset_follows_the_data`, `lost_relay_resets_both_sides`, and the
cases `e2b/tunnel_hides_server_reset` and `e2b/tunnel_states`.
