# VMs freeze after a sudden rise of the round trip between replicas to 9 s (a limit)

Found by a model that wrote none of the code, testing the fixes for slow links.

**How it shows.** No lease is granted for over 120 s. The VMs keep their state, and continue after 126 to 203 s.

**Likely cause, from reading.** The connector's measurement, two measurements by the replica, the pre-vote, the vote and
the first append run in sequence, and most need a new connection, which takes three round trips with TLS.

**Measured.** In two failing runs the replicas slowed their clocks 60 to 70 s after the rise, and the leader began to renew the
lease after about 145 s.

**Failed attempt.** Three changes together:

1. The second measurement used a query that was already open, not a new connection.
2. After a sudden rise, a follower withheld its pre-votes for two election timeouts, so that the leader could reconnect.
3. Replies to pings from every replica reset a heartbeat's `silence`, so that the first quorum round could grant.

The clocks slowed after at most 53 s, but five of six runs still froze the VM, with 2 to 58 failed requests (before: two of three runs, with 59).
The changes can delay an election or an expiry, so they were removed. Which step takes the remaining time was not traced.

**Not tried.** Slowing the clock after one measurement would save up to 30 s, but one late reply at the end of an ordinary
partition would then delay its election. One stream to each peer for all calls would remove the handshakes.

**The limit.** No lease survives every delay, and a freeze loses nothing. The guarantees cover a sudden rise to 3 s.

**Test.** The case `core/slow_tls_replicas_freeze_vms` asserts that. The expected failure `core/tls_round_trip_below_timeout_freezes_vms` has 9.5 s, and showed the freeze in four runs of six.
