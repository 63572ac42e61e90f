# The leader's corrupt reads killed intact sessions

Found by a model that wrote none of the code, testing the data path.

**How it showed.** A proxy flipped a bit in each of the leader's reads. Every session that was verified became
`dead`, and stayed so after the fault until a client resumed it.

**Cause.** One node's reads decided, and nothing read a corrupt snapshot again without a request.

**Fix.** While the leader confirms damage, its peers read the snapshot too, and the first with a result overrules
it if that is intact. The leader also reads each dead session again at doubling intervals, and requests a
verification if it reads intact.

**Cost.** Two more reads of a damaged snapshot. The verdict waits up to 30 s if no peer answers. A dead session is
read about eleven times in its first six hours under each leader.

**Tests.** `corrupt_reads_of_the_leader_kill_no_session` and `dead_session_revives_after_its_object_is_put_back`,
each also with its planted bug; the case `data/leader_corrupt_reads_kill_sessions`.

**Failed attempt.** The first version asked the peers once, with a timeout of 60 s. A request that a partition lost
then held the session's verification past the settling bound of a `swarm` run. The request is now repeated after 2, 4
and 8 s (`verdict_follows_soon_after_a_lost_request_to_the_peers`).
