# Open requests outlasted the rollback of their sandbox (fixed)

**Found by:** A model that wrote none of the code.

**Symptom:** A host's agent was stopped with SIGSTOP, and its sandbox was rolled back to another host. A directory watch, a port's event stream through the adapter and through a coordinator, and five of six requests without a response were still open 150 s later.
A killed agent ends all of them. One earlier run passed, for an unknown reason.

**Cause, read in the code:** The kernel of a stopped agent answers keepalive probes. A `ResponseFence` is checked only when a frame arrives, so it ends no silent body.
Before the response's head, the adapter's `wait_until_stopped` reads the state every 5 s and ignores `rollback_count`, so it misses a rollback between two reads. Only a command's stream has its own check, `wait_for_replacement`.

**Fix:** A request without a response also checks its fence. A body without data, and a tunnel, end with an error once their VM is replaced or deleted, or has lost its lease.
A coordinator learns that from its own state, and the adapter reads the session every 40 s. An eviction ends none, because its host does, and a complete response may still be in transit.

**Cost:** One read of the session every 40 s for each open response or tunnel of the adapter.

**Tests:** The case `e2b/rollback_hangs_open_requests`, `request_to_a_silent_host_fails_after_a_rollback` and `interruption_ends_a_body_only_once_it_has_no_data`.
