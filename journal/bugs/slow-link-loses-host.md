# A reachable host behind a slow link was declared lost

Found by a model that wrote none of the code, testing leases with every IP packet delayed.

## How it showed

At a round trip above 2.5 s, without any packet loss, hosts froze their VMs and became `lost`: unsaved sessions died, and
saved ones were offered a rollback. At 3.5 s between the replicas no command succeeded. A lease of 4 s ended at 1.8 s.

## Cause

Three fixed timeouts cancelled attempts that would have succeeded.

1. Every connect ended after 2.5 s, before the SYN-ACK could arrive.
2. A host replaced a stream that had not answered for 2.5 s, and never sent on it again. A new stream needs two round
   trips for its first reply, three with TLS, so it was replaced in turn.
3. A replica gave its measurement of the round trip 10 s, the connect included. So it never learned of one above 5 s.

No test saw this. The simulator charged nothing for a connect, and a TCP proxy completes the handshake at once.

## Fix

1. `runtime-tokio/src/connector.rs`: a connect that outlasts the timeout starts a measurement without it, and later
   connects to that destination get twice the result. This covers nodes, clients and the store.
2. `host/src/coordinator/link/stream_pair.rs`: every request goes on the replaced stream too, until a newer one answers.
3. The replica's queries stay open for three times the longest round trip, while later measurements go on.

The simulator now charges a node's extra latency for each new connection, and `swarm` draws a round trip of 36% of the
lease. Its lease monitor allows for that one handshake after a partition or a restart, and not on a link that is only slow.
300 `swarm` seeds do not catch the planted bug: it freezes VMs on the host, and that monitor sees only the leader's expiries.

| Option for the connect | Verdict |
|---|---|
| A timeout that scales with the lease | Rejected. A client or a replica would wait that long to learn that a request to a dead machine was not sent. |
| Learn from the duration of successful connects | Rejected. With a dead first address a connect takes a share of the timeout, which then feeds on itself. |
| A separate measurement that races all addresses | Chosen |

Cost: one open socket for up to 60 s for each unreachable destination, and duplicate requests while a stream is being replaced.

## Tests

- `host_keeps_its_lease_at_round_trips_up_to_half_of_it`, up to 59 s of 120. It also checks that the planted bug
  `r21_abandons_slow_stream` fails.
- `handshake_that_outlasts_the_timeout_succeeds_at_the_next_connect` and `latency_that_also_delays_each_connect_keeps_a_leader`.
- The cases `core/slow_link_loses_host` and `core/slow_link_stops_replicas`.

`reports_do_not_lead_heartbeats_back_to_a_silent_replica` now counts the two copies of one heartbeat once.

## Still open

A model that wrote none of the fix tested it with delayed IP packets. Leases held at 40 s, but not at 45 s: the simulator's test has no
TCP keepalive, which is the suspect (`core/long_round_trip_freezes_vms`). Replicas stall at 9 s (`core/slow_tls_replicas_freeze_vms`).
VMs freeze in these cases and keep their state; see [the first](sudden-long-round-trip-freezes-vms.md) and
[the second](very-slow-replicas-freeze-vms.md). A partition also made the connector forget a slow link, which is [fixed](partition-forgets-slow-link.md).
