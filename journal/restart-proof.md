# Restarting without the floor, and five replicas

**Problem.** Every start asked all peers for the floor (R13). With one replica down, restarting another lost the quorum, and all VMs froze
two minutes later. Five replicas did not help: a second restart lost their quorum although four processes ran.

## Options

| Option | Result |
|---|---|
| Take the floor from a majority of the peers | Unsafe. Three replies of four lost a committed command on real processes, and the model finds two leaders in one term. |
| The same with incarnations that peers record, and that void earlier replies | Needs changes inside the Raft library's counting of votes and acknowledgements. Not built. |
| A marker of a clean exit, with the boot id, in the data directory | A directory that is restored during the same boot has both. The model calls this `ProofSurvivesStart`. |
| **A digest of the vote and the last position, in a tmpfs, removed at the start** | Chosen. Requiring a tmpfs replaces the boot id, and also excludes a snapshot of the whole file system. |

So a replica of five that crashes while another is down still waits for it. The other three keep the quorum.

## The model

`consensus/tests/floor_model` has one log slot, and one replica whose disk can return to any earlier contents.

| Replicas | Terms | Restarts | States | Result |
|---|---|---|---|---|
| 3 | 2 | 2 | 77,229 | Safe |
| 3 | 3 | 3 | 1,609,628 | Safe |
| 5 | 1 | 1 | 182,752 | Safe; two leaders if one peer is omitted |
| 5 | 2 | 1 | | Stopped after 8 minutes without a result, so a lost entry among five is not model-checked |

Each condition of the proof has a counterexample of 7 to 9 steps without it: single use, the vote, the position, and having reached the floor.
`swarm` catches `r39_proof_ignores_disk` in 11 of 200 seeds.

One more condition came from reading. A replica that has heard of a joint restart holds that fact only in memory. Its floor query used to
rediscover it. With a proof it could instead copy "comparison finished" from a peer that has not heard yet, so it writes no proof while the comparison is open.

## From three to five

The expected ways were online membership changes, which touch the log format, the floor and every static list, or a recovery onto five empty
replicas, which restarts every agent. Neither is needed. Replicas with different member sets refuse each other's messages, and a start under a new
set needs the floor from all five. So nobody acts in the new group before everybody has left the old one, and the floor then carries every entry and
term across. The change is that a start accepts a superset of the stored members, and stores it once the floor is known. The cost is a gap in the API of two restarts.

Two places assumed three. The election after a leader's exit asked one fixed peer, and took 496 to 667 ms on real processes when that was down; it now
asks all. The adaptation to slow links followed the fastest peer, and now follows the slowest of the faster half.
