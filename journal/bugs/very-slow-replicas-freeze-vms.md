# VMs freeze after a sudden rise of the round trip between replicas to 9 s (open)

Found by a model that wrote none of the code, testing the fixes for slow links.

**How it shows.** No lease is granted for over 120 s. The VMs keep their state, and continue after 126 to 203 s.

**Likely cause, from reading.** The connector's measurement, two measurements by the replica, the pre-vote, the vote and
the first append run in sequence, and most need a new connection, which takes three round trips with TLS.

**Not tried.** Slowing the clock after one measurement would save up to 30 s, but one late reply at the end of an ordinary
partition would then delay its election. One stream to each peer for all calls would remove the handshakes.

**Test.** The case `core/slow_tls_replicas_freeze_vms`, an expected failure. It passed in two runs of five.
