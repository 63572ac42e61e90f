# A leader without the hosts' streams moved no restore

Found by a model that wrote none of the code, testing the replacement of a replica at a new address.

**How it showed.** While the replacement led, a restore stayed on a stalled host, and a host whose PUTs were denied read `healthy`.

**Cause.** Hosts open streams only to their own `--coordinators`. Move targets and health came from the leader's own streams alone.

**Fix.** Once a second, the leader asks the other replicas about each live host that has never opened a stream to it, and uses
their best stream.

**Cost.** One request to each peer in a second, only in that state. The answers are up to a second old.

**Rejected.** Handing over the leadership: each handover is an election, and the replacement can win the next one.

**Tests.** `a_leader_without_streams_moves_a_restore_and_records_health`, and the cases
`core/replaced_replica_disables_restore_moves` and `core/replaced_replica_hides_write_denial`.
