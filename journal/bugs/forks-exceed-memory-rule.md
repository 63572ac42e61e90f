# Idle forks take four times the documented memory

**Found by:** A model that wrote none of the code, on real processes.

**Symptom:** A million idle forks took 2.0 GiB on each replica, and two million made a restart take 22 s.

**Cause:** A record with another session's snapshot was never packed, and 2,000 fork commands caused no Raft snapshot.

**Fix:** Such a record is packed with its origin. Changed sessions count toward the next snapshot. The million now take 0.7 GiB.

**Test:** The case `overload/forks_exceed_memory_rule`, `idle_session_with_the_snapshot_of_another_is_packed` and `few_large_or_costly_commands_are_compacted_also_while_a_peer_is_down`.
