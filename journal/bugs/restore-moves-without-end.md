# A restore that filled its host's link moved from host to host without end

- **Found by** two models that wrote none of the code, one reviewing it and one testing hosts behind slow links.
- **Symptom.** With no fault, at 100 Mbit/s and a queue of 200 ms, a restore that needs 11 s took 251 s and 222 moves.
- **Cause.** The leader compared the probe of the restoring host, which waits behind that restore's downloads, with those of
  idle hosts. The next host behaved alike, and nothing counted the moves. The simulator had no queue on a host's link.
- **Fix.** The session counts the moves of its restore. A move needs a grace period without a healthy reply, which is four
  times as long after each move and has no limit. It is also as long as the work that the move would discard, up to 1 s.
- **Cost.** A restore whose second host fails too waits 400 ms longer, and one whose host fails in its course up to 1 s.
  With 3 s there, the slowest resume of the reduced `heartbeat-partition-store-eager` rose from 46.1 to 50.5 s, above its bound.
- **Rejected.** Moving only if the received bytes stand still: the store's client shows a body only when it is complete, and
  a host that downloads but receives nothing from the replicas must still lose the restore. A limit on the moves: the last
  host could be one without the store, for ever.
- **Wrong guess.** The first test scaled the link down instead of the pack up. The marker then took so long on every host
  that nothing moved.
- **Not caught by `swarm`.** Without the grace period no restore moved nine times in 500 seeds. Presumably its few hosts are
  all marked unhealthy first, as in the small real fleets. The test has 12.
- **Tests.** `a_restore_that_fills_the_link_of_each_host_ends`, the fault `SlowHostLinks` in `swarm`, and the cases
  `core/restore_moves_without_end` and `core/saturated_link_keeps_moving_restore`.
