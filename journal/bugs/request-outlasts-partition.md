# A guest request through a coordinator outlasted its host's partition

Found by a model that wrote none of the code, testing a large fleet.

**Cause.** Keepalive probes close a silent connection after 20 s, but not one with unacknowledged data. That waits for
TCP's next retransmission, which can come as long after the partition's end as the partition lasted.

**Fix.** A request that is not between nodes fails, with an unknown outcome, when its socket has retransmitted for 15 s
without any progress. `TCP_USER_TIMEOUT` was rejected, because it also ends an upload whose guest does not read for that long.

**Cost.** Such a request gets 503 in a partition above 13 s, where it could earlier succeed late.

**Test.** The case `core/proxied_request_outlasts_partition`, which CI requires. Dropping packets needs root.
