# The lease check ignored a late packet that outlasted its fault

**Found by** a sweep of the simulator: `swarm` seed 31792 of a454e24, P4 `unexplained_expiry`.

**How it showed.** The network faults ended at 21.0 s. A host had a grant at 22.1 s, and its lease expired at 25.9 s.

**Cause.** The check. At 20.86 s `LateMessages` delayed a packet of the host's newest stream by 19.6 s, which blocked all
later ones to the leader. The older stream carried the heartbeat of 22.1 s, and was closed once the newest delivered a
message. The heartbeat of 24.0 s was blocked. The next was due at 25.9 s, for another replica. The host's clock ran at
0.6 of true time and the leader's faster than true time, so one lost heartbeat ended the lease. The monitor counted the
fault's period, but not its packets in flight.

**Fix.** The network records when the late packets of each stream arrive. Each replica with such a packet in flight
after the last grant explains one more heartbeat, up to three in a renewal. At equal clock rates that explains no expiry.
Extending the fault's period by `max_late_delay` was rejected: it would excuse any silence of up to 30 s.

**Cost.** None in the product.

**Test.** `each_late_stream_explains_one_heartbeat_and_no_expiry_at_equal_clock_rates`.
