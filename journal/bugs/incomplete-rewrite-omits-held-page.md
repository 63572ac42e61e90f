# An incomplete rewrite omits a page that its VM holds (open)

Found by `swarm` seed 64015809 on c1055c72. It fails on 88a2f086 too, and was not tried on real processes. Seed 64055489, the only other failure
in 70,000, fails the same check and was not traced. Its faults are repeated damage, an agent restart, a drain and clock steps, without lost pages, so its cause may differ.

**How it shows.** A host's disk loses 30% of its VMs' pages, and then every pack is damaged. The host finds the damage and starts a rewrite. It logs
that the snapshot inherits pages that it cannot read. By the simulator's record the VM holds one of the inherited pages, so the check
`good_copy_not_saved` fails when that snapshot is recorded. The run stops there, with the VM still present.

**Cause.** Not established. One guess, from reading: `complete_capture` omits the pages that were lost when `locate_unrepairable_pages` ran, so it would
also omit one that was repaired before the capture. The check itself was not ruled out.

**Open.** No fix was attempted.

**Test.** `incomplete_rewrite_stores_every_held_page` runs the seed, and is an expected failure. It needs a directed test before the simulated code changes.
