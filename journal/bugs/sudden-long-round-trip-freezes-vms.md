# VMs freeze after a sudden rise of the round trip to 45 s (open)

Found by a model that wrote none of the code, testing the fixes for slow links.

**How it shows.** Guests get 409 for about 25 s, from 130 s after the rise. Nothing is lost. At 40 s it does not occur.

**Failed attempt.** Keepalive probes close an idle connection whose round trip exceeds 15 s, so connections between nodes got
60 s. Two of four VMs still froze, at the same time, and the change was removed.

**Likely cause, from reading.** A heartbeat that reports a silence above `suspect_timeout` gets no grant, so the lease ends
130 s after the rise unless a later one is answered. That takes one round trip for the first reply, one for the grant, and up
to one more in which TCP holds data behind a segment that it believes lost.

**Test.** The case `core/long_round_trip_freezes_vms`, an expected failure. It depends on a race, and has passed once.
