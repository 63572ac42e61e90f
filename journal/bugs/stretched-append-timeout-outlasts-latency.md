# A follower got no appends long after a partition had ended

**Found by** the simulator's sweep of `swarm` seeds 700000 to 730000, in seed 706769 at commit 0363a51.

**How it showed.** P4 `node_not_ready`. A follower restarted as all faults ended, and had no message from the leader
30 s later. The other two replicas kept committing.

**Cause.** After a period of late messages, the leader recorded a round trip of 10 s to the follower, which was
partitioned. It then requested a stream for heartbeats with a timeout of 50 s, and one for entries with 143 s. Neither
request was answered, and neither timeout shrank with the round trip. The fix of
`stretched-timeout-outlasts-latency.md` had left appends out, because an open stream retransmits what is lost.

**Fix.** Opening a stream, sending an append and waiting for its reply also end once their timeout for the latest round
trip has elapsed. Nothing else stretches a timeout for one peer.

**Cost.** When a peer's round trip falls, the leader can abandon an append that is still in transit, and send it again.

**Tests.** `lost_stream_request_to_a_distant_replica_times_out_once_the_latency_ends` and
`stalled_append_to_a_distant_replica_times_out_once_the_latency_ends`. No case on real processes shows the bug.
