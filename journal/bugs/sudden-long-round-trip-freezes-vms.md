# VMs freeze after a sudden rise of the round trip to 45 s (a limit)

Found by a model that wrote none of the code, testing the fixes for slow links.

**How it shows.** Guests get 409 for about 25 s, from 130 s after the rise. Nothing is lost. At 40 s it does not occur.

**Failed attempt.** Keepalive probes close an idle connection whose round trip exceeds 15 s, so connections between nodes got
60 s. Two of four VMs still froze, at the same time, and the change was removed.

**Cause, from `ss` samples at 50 s.** A heartbeat that reports a silence above `suspect_timeout` gets no grant, so the lease ends
130 s after the rise unless a later one is answered. The sampled host's three connections stayed open, so keepalive is not the cause.
The leader renewed the lease about 75 s after the rise, but the first grant reached the host after about 157 s. TCP held the replies back:
each direction first has a congestion window of one segment for a round trip, and the replies to the queued requests then fill the
restored window with one segment each. BBR also cut most windows to four segments.

**Second failed attempt.** With Reno in place of BBR, one of four VMs froze; with BBR, three did. Each is one run.

**Not tried.** Granting heartbeats with a silence of up to half the lease would cover the delay. A host that can send but not receive
would then become suspect and expire 50 s later.

**The limit.** No lease survives every delay, and a freeze loses nothing. The guarantees cover a sudden rise to 25 s.

**Test.** The case `core/long_round_trip_freezes_vms` asserts that. The expected failure `core/round_trip_below_half_lease_freezes_vms` shows the freeze at 50 s, which depends on a race.
