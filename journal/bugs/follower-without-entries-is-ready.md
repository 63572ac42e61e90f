# A follower that received no entries was ready

- **Found by** a model that wrote none of the code, as a lead. It was reproduced in the simulator only.
- **Symptom.** Behind a link that dropped large messages, a follower fell behind without limit and reported no stall, so
  its `/readyz` would let a rolling restart continue.
- **Cause.** Heartbeats have their own stream, and the stall timer started only when an entry arrived.
- **Fix.** It also starts when a message of the leader names a committed entry that the log lacks. A follower that applies
  some entry every 5 s still counts as ready, however far behind it is.
- **Tests.** `follower_that_receives_heartbeats_but_no_entries_is_stalled`.
