# A session expired between two of its forks

Found by a model that compared each kind of use with each step of an expiry.

**How it showed.** Two sessions were forked every 2.5 s. Both were deleted, one by a timeout and one by a retention of 6 s (R42).

**Cause.** A checkpoint, with which each fork and named snapshot begins, voided the evidence of an elapsed timeout. It restarted neither the host's count nor a retention, unless the call happened to take over 250 ms. An update of the timeout did not restart a retention.

**Fix.** `record_use` restarts all three, for both commands. Seed 8101231 of `swarm` then deleted a session whose checkpoint preceded its `delete_on_timeout`, so the update that turns that on restarts the host's count too.

**Cost.** A client that only takes checkpoints keeps its session.

**Tests.** `forks_keep_their_parent_from_expiring`, `timeout_starts_again_when_it_begins_to_delete`; the case `lifecycle/forked_session_expires`. The monitor of `swarm` now counts a checkpoint as a use.
