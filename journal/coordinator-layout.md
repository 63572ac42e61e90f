# The coordinator's controllers

## Problem

27 files formed one import cycle around `Node`, which held the state of every loop. Any feature changed the same few files.

## Layout

| Option | Verdict |
|---|---|
| A crate for each controller | Rejected by reasoning: the handlers call into leases and recovery, so most of the crate would become public |
| Controllers that exchange messages | Rejected by reasoning: a heartbeat would gain a queue, and the order of tasks would change, so no trace could confirm the move |
| **A `ClusterHandle`, a state struct for each controller, and a trait for what they ask of the recovery** | Chosen |

`Node` dereferences to the handle, so the handlers' lines stayed as they were. The trace hashes of `swarm` seeds 0 to 7 were equal before and
after the move. `tests/layout.rs` fails if a controller names another.

## One collector

Sessions, registered templates and unregistered template builds had three loops, each with its own error handling. One listing of all
template uploads now serves the last two, and all report to one status. Two faults went with that:

- A failing delete was a counter and a debug line, so `fleet status` exited with 0 on a store without `DeleteObjects`.
- The leader took over only the deleted sessions of another replica's share. With one replica down, 5 of 24 sessions kept their replaced snapshots.

| Option for a share whose replica is down (by reasoning) | Cost |
|---|---|
| The leader collects everything | It gets all listings, and its queue ends at 640 collections a second |
| The leader repeats each collection after 5 s | Two listings for most changes |
| Shares follow the set of live replicas | The replicas must agree on that set, and the changes before the failure is noticed are lost |
| **The leader asks each replica how far it has got, and takes over what is not confirmed** | Chosen: one small request every 5 s |

Followers keep unconfirmed sessions too, since the replica that fails can be the leader. A replica that catches up from an image does not see the
changes that it skips. The leader has usually taken those over, and the sweep finds the rest.
