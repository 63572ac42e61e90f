# A replica's own 401 failed a healthy host's verification

Found by a model that wrote none of the code, testing the [relay of host verifications](roll-stops-at-replica-without-host-route.md).

**How it showed.** One follower had missed a rotation of the node token, and a PUT took 4 s. The other replicas reported
that the host refused their token, and a roll stopped at its first host.

**Cause.** A regression of 48b4ec93. The follower's refusal of the relay request had the same form as a refusal that it passed on from the host.

**Fix.** The host's refusal is part of the relay's reply, and an error of the relay request is ignored.
[No error ends the wait](relayed-success-hides-local-refusal.md) for the other calls.

**Rejected.** Telling the two apart by their code: both are `unauthenticated`.

**Cost.** The reply of the unreleased `/node/v4/host-verification` changed.

**Test.** `operator/replica_refusal_fails_host_verification`.
