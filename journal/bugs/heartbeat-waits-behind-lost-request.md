# A heartbeat waited on a stream that never connected

Found by `swarm` seed 43221845 of 9804ebf. A model that wrote none of the code, testing leases, traced its cause.

## How it showed

A host became `lost` 4.8 s after its partition had ended, although its reports were reaching the leader.

## Cause

A ping had opened a stream during the partition, and its opening request was lost. The first heartbeat after the partition
was queued on that stream, which had not yet been silent for the stall timeout. Heartbeats are not hedged, so the partition
cost two heartbeat intervals after its end instead of one.

## Fix

Once a heartbeat has gone unanswered for a whole interval, the next one opens a new stream if any request is waiting on the
present one. It is sent on the last working stream too.

Sending another heartbeat whenever any stream answers was considered first. Under an overloaded leader, which answers pings
and delays heartbeats, each extra heartbeat would cause a ping and so another heartbeat. Always opening a new stream would make
a whole fleet connect to one follower when the leader fails.

## Test

`first_heartbeat_after_a_partition_does_not_wait_behind_a_lost_request` scripts the ordering, and checks that the planted
bug `r21_heartbeat_waits_behind_lost_request` fails it. The first two versions of the test passed with the bug: in a long
partition the pings' backoff keeps them out of step with the heartbeats, and a host whose heartbeats fail reports no VM as idle.
The report of a snapshot opens the streams instead.
