# The guest missed the abort of a half-closed tunnel

Found by a model that wrote none of the code, testing the fixes for tunnels.

**How it showed.** After the server had shut down its direction, a cut upload looked complete. Reclaimed tunnels stayed open in the guest,
until the 4,096th failed and reset a healthy one; with a template of 9804ebf, the 255th.

**Cause.** `yamux` sends nothing when a stream is dropped after its own shutdown, and an orderly end after its peer's.

**Fix.** The end of a direction is [a frame](../tunnel-states.md), so the stream stays open in both directions and its drop is a reset.
The host closes a complete tunnel only after the agent has, which costs one round trip to the guest.

**Remains.** An agent of an earlier release keeps both faults. It holds a tunnel until the server closes, whatever the host sends.

**Test.** `close_of_a_framed_tunnel_without_a_last_frame_resets_the_guest_port`, `reset_reaches_a_half_closed_receiver`,
`timeout_of_a_half_closed_tunnel_ends_every_relay`, and the cases `e2b/cut_upload_looks_complete_after_server_shutdown` and
`e2b/reclaimed_tunnels_break_channel`.
