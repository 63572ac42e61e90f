# A roll stopped at a healthy host if one replica could not connect to hosts

Found by a model that wrote none of the code, testing the fixes of rolls.

**How it showed.** Proxies in front of the hosts closed the connections of one replica. 5 of 12 rolls waited for
`--step-timeout`, exited with 1 and left the host drained. They named the host's URL, certificate and token as the cause.

**Cause.** A regression of f10abcb. `POST /v1/hosts/{id}/verify` called the host only from the answering replica, and
reported a transport error as the host's problem. That is a 200, so the client kept that replica.

**Fix.** After an error of the path, or 3 s without a reply, the replica asks the others to send the request, and takes the first reply of the host.

**A first fix was incomplete.** It asked the others only after a transport error. Another model that wrote none of the code, testing that
fix, answered the replica with a gateway's 502, which stopped 2 of 12 rolls. A connection that was held open also gave a false problem.

**The second fix went too far.** It asked the others after every error. A third such model rotated the node token on two replicas, and the third's
success with the old token overrode the host's refusal of the new one (`operator/verification_ignores_refused_token`). The third fix made a refusal of the host final.
A fourth showed the same through a relay, after one broken connection (`operator/broken_connection_hides_refused_token`). A relayed refusal became final too, and a
relayed success waited up to 1 s for one. That missed a refusal that took longer, and one that no replica with the new token could receive.
[All replicas now send the same token](relayed-success-hides-local-refusal.md), which replaces both rules.

**Cost.** One new request between replicas. If the host is unreachable and a replica is silent, the answer takes up to
28 s, and a host on a slow store writes its test object three times. A roll no longer stops at a host that only some replicas can reach.

**Test.** `tests/cases/operator/roll_stops_at_replica_without_host_route.py`. The simulated network cannot reset the
connections of a single pair of machines.
