# One distant replica never caught up, and kept the others from restarting

Found by a model that wrote none of the code, testing the replicas with one slow link.

## How it showed

| Round trip to one replica | Effect |
|---|---|
| 120 ms | With an empty directory it never received a state of over 1 MiB |
| 200 ms | After a restart in a quiet cluster it never became ready |
| 600 ms | Neither of the other two could finish a restart. After both, the cluster stopped and the VMs froze. |

## Cause

Timeouts followed only the fastest peer, so calls to the distant one kept their fixed values. A timeout resets its connection,
so each retry needed the handshake again, and a chunk began in slow start, in which 1 MiB takes about ten round trips.

## Fix

The round trip to each peer is tracked by the loop that already tracked the fastest. Above 70 ms the timeouts of calls to that peer
grow in proportion. Slowing the whole clock instead would let one distant replica delay every election.

A link that carries less than 1 MiB in a second at a short round trip still could not take a snapshot or a long log. That has
[its own fix](narrow-link-blocks-catch-up.md).

Cost: a distant peer is queried for as long as it is distant, at most six times a second.

## Tests

`one_distant_replica_catches_up_and_lets_the_others_restart`, and the cases `core/slow_replica_blocks_restarts`,
`core/distant_replica_gets_no_heartbeats` and `core/distant_replica_never_receives_snapshot`. The simulator has no slow start, so
only the last case tests that part.
