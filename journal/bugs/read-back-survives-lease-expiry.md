# A deferred drain kept its read-back state across a lease expiry

**Found by** a sweep of the simulator: `swarm` seeds 62014010 and 62013196 of 6bef542a.

**How it showed.** A return deferred a drain. The host's lease then expired and was renewed while one call to the VM was
blocked. In the first seed, the eviction did not read a pack again that was damaged meanwhile, and the VM with the only
good copy was retired: P2 `good_copy_not_saved`. In the second, the session stayed `evicting`: P4 `not_settled`.

**Cause.** `VmMachine` and `ReadBackRunner` each discarded their read-back state when the eviction epoch changed. A deferred
drain's epoch is absent during `Hold`, and is the same afterwards. The machine sees each assignment, but the runner looks
only between calls to the VM, and saw no change. It kept its verified pages. It also took a finished read-back, whose
result the machine had discarded, for a running one, and never started another.

**Fix.** The machine counts its resets, and the runner compares that count. While the eviction epoch stays the same, both
keep their state as before, which [checkpoints](checkpoints-restart-read-back.md) and [returns](return-waits-for-drain.md) need.

**Cost.** The pages are read again in that case, as they already were if no call was blocked.

**Tests.** `deferred_drain_rewrites_a_pack_that_was_damaged_while_the_lease_was_expired` and
`deferred_drain_ends_after_a_read_back_that_ended_while_the_lease_was_expired`.
