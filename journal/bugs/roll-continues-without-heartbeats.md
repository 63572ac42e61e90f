# A roll continued although the restarted agents had no lease

Found by a model that wrote none of the code, testing the operator's tools.

**How it showed.** Agents that registered and then failed were undrained one after the other, and the roll exited with 0.

**Cause.** A registration creates a live lease, so the host was `drained` for `suspect_timeout` without a heartbeat.

**Fix.** `drained` needs the incarnation's inventory, which already made the case pass, because that blocks whole
streams. An agent whose heartbeats alone fail still sent one. It now does so only after its first grant.

**Cost.** One heartbeat before a restarted host is `drained`.

**Tests.** `restarted_host_is_not_drained_before_its_first_grant`, and the case `operator/roll_continues_without_heartbeats`.
