# Open requests outlast the rollback of their sandbox (open)

**Found by:** A model that wrote none of the code.

**Symptom:** A host's agent was stopped with SIGSTOP, and its sandbox was rolled back to another host. A directory watch, a port's event stream through the adapter and through a coordinator, and five of six requests without a response were still open 150 s later.
A killed agent ends all of them. One earlier run passed, for an unknown reason.

**Cause, read in the code:** The kernel of a stopped agent answers keepalive probes. A `ResponseFence` is checked only when a frame arrives, so it ends no silent body.
Before the response's head, the adapter's `wait_until_stopped` reads the state every 5 s and ignores `rollback_count`, so it misses a rollback between two reads. Only a command's stream has its own check, `wait_for_replacement`.

**Fix:** None has been tried. Each silent request and body could poll for a rollback, as a command's stream does.

**Test:** The case `e2b/rollback_hangs_open_requests` is expected to fail.
