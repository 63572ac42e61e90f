# A relayed success hid the host's refusal of the current token

Found by a model that wrote none of the code, testing the [relay of host verifications](roll-stops-at-replica-without-host-route.md).

**How it showed.** Only the leader sent the new node token, which the host lacked. The host refused the leader 0.4 s after it
had accepted a follower, and the leader answered `{"problem":null}`.

**Cause.** The wait of 1 s for a refusal did not poll the replica's own call. Behind this and the two bugs before it, each replica
sent its own primary token. The replies answered different questions, and their order decided the result.

**Fix.** The serving replica reads its primary node token once. A relaying replica derives the host's token from the node token that
authenticated the relay request, so no further secret is sent. A reply then proves that the host accepts that token, and the wait is gone.

| Outcomes of the three requests, in any order | Result |
|---|---|
| Some reply of the host | The first one, which can report a failed write |
| No reply, and a local refusal | That refusal |
| No reply, a local path error, and a relayed refusal | That refusal |
| Only path errors and errors of other replicas | The local error |

A refusal is no longer final: beside a reply to the same token, it shows a wrong route of one replica, or a reload or restart between the two.
A replica that has missed step 2 of a rotation still verifies its own, older token, as it did before there was a relay.

**Rejected.** Polling the local call during the wait still misses a later refusal, and one that no replica with the new token
can receive. Waiting for all three calls misses the latter too.

**Cost.** A refusal takes two more requests, and its report takes up to 28 s if a replica is silent.

**Tests.** `operator/relayed_success_hides_local_refusal`. `operator/verification_depends_on_reply_order` tries all 27 combinations
of a passed, dropped and refused request with a valid and an invalid token, and both kinds of refusal that the former fix missed.
