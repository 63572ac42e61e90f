# A tunnel discarded what one side had sent before it closed

**Found by:** A model that wrote none of the code, testing the E2B adapter and the guest agent.

**Symptom:** After `shutdown(SHUT_WR)` the receiver got 180 to 243 kB of 3 MB, and then a normal end. A reply to the end
of the input never arrived.

**Cause:** Each relay, and QEMU's supervisor, closed both directions at the first end of either. The next byte of the
receiver then caused a reset.

**Fix:** An end or a failed write ends only its direction. A half-closed tunnel that copies nothing for 60 s is closed,
because a caller that has left looks the same. The cost: a server that ignores the end of its input keeps its sandbox
running for that long. That timeout was [too short](half-closed-tunnel-loses-reply.md).

**Test:** The tests of `sandplane-tunnel`, `tunnel_carries_the_reply_to_the_end_of_its_input` and the case
`e2b/tunnel_close_discards_data`.
