# A follower behind a narrow link never caught up

Found by a model that wrote none of the code, testing the fixes for slow links.

**How it showed.** At 4 Mbit/s a restarted follower received 30 MB in a minute and did not advance through 1.7 MB of commands.

**Cause.** An append or snapshot chunk of 1 MiB had one second. Timeouts followed only the round trip, which was short.

**Fix.** A large message that times out while the peer answers heartbeats doubles the timeout of large messages to that
peer, and a fast reply halves it. Without the condition a partition would raise it, and delay the recovery after it.

**Tests.** `follower_behind_a_narrow_link_catches_up_with_entries_or_a_snapshot`, and the case
`core/narrow_link_blocks_replica_catch_up`. The test first passed for entries without the fix: the simulator delivers a
late append even after its sender has given up. It now also needs the leader to get the acknowledgement.
