# One schedule for retries and hedges

The client, the host agent, the snapshot engine and the consensus layer each had their own. The client sent a resume to
each replica once, and then waited 30 s. If replies were lost for one second, the resume took 30 s. The host's delay was
four times its highest recent latency, so one reply that had waited for an election disabled it.

The floor after a loss of replies is one hedge interval and one round trip. All four now use `HedgedCall`.

| Question | Choice | Rejected |
|---|---|---|
| Delay | A multiple of a percentile of the last 128 calls, between two bounds | A maximum or a mean, which one outlier moves |
| Sample | The time from the call's start | The winner's own latency, which falls as hedges rise |
| All replicas are silent | Repeat every second, and cancel a recent attempt | Doubling, which makes the wait after a loss as long as the loss |
| No budget | Hedge after a second, or half of the call's age. Store reads are not hedged. | No hedge: an election spends the budget just when calls on the failed leader need it |
| 429 and 503 | Each takes ten hedges from the budget. Without one, `Retry-After` applies to all replicas. | Moving to the next replica at once, which triples an overload |

These were chosen by reasoning. Only the result was measured.

## Result

Simulated, seed 0, with the host streams and the placement of the same release. In `replica-race --reduced` the cold p99 fell from
30.1 s to 1.5 s. At full size it is 1.8 s, and no request fails. Recovery is the longest time that a
resume took beyond the end of a loss, or beyond the leader's failure:

| Fault, at full size | Recovery, ms |
|---|---|
| Replies to `/resume` lost for 2 s | 1,014 |
| Replies to reports lost for 2 s | 674 |
| Raft replies lost for 1 s | 430 |
| Leader killed | 462 |
| Leader paused, partitioned, or without power | 1,063, 1,041, 979 |

These include a restore of about 370 ms, which the scenario's coarse pages overstate.

## A wrong first version

Hedges went to the next replica that was not backing off. When two replicas answered 429 and the third had lost power, all
three open attempts went to the third, and the call waited 30 s. Three of 400 `swarm` seeds found it. A replica that has an open attempt now gets
another only at the repeat interval, and a repeat cancels an attempt on the replica that has the most.

## Guest requests

They cannot be hedged (R7). Two cases are safe:

- A connect that times out has sent nothing, so the client resumes and sends the request to the new binding. The simulator lacked
  this: a request to a machine without power was always lost. Fleet scenarios now count each machine's idle connections.
- A host that the session has left can no longer answer. The client reads the session after 2.5 s of silence, and fails the
  request with an unknown outcome a second after it has moved. Checking sooner would turn connect timeouts, which permit a retry, into unknown outcomes.

## Costs

- A resume that waits for a drain is repeated every second while its client has budget, and each repeat is proposed again.
- A repeat that cancels an attempt makes the call's outcome unknown, even if every other attempt is refused.

## Calls without a deadline

Without budget, a hedge waits for half of the call's age. That suits a client that waits for a drain, but an
agent's registration and its reports have no deadline: after 40 s of lost messages the next attempt came 20 s
later, and could go to a dead replica. Two of 250,000 `swarm` seeds left a host unregistered at the settling
bound (40044761, 40110880). We capped the delay at 2 s for registration only, and guessed that reports were safe
because their stream retransmits. Seed 41088793 of the next sweep showed that they are not. Both have the cap now.
