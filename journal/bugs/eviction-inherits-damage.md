# An eviction destroyed the only good copy of damaged pages

**Found by** a model that wrote none of the code, from the journal's own caveats, and then on real processes.

**How it showed.** A pack was damaged after its VM had loaded or written it. The eviction inherited it, was recorded as
`intact` and destroyed the VM; the next resume found the session dead. That also happened after a read had seen the
defect, if its verdict took over 5 s or was over 10 s old.

**Cause.** Nothing read inherited frames, and two timers decided whether seen damage was known.

**Fix.** A final snapshot is reported only after a read-back of the inherited pages that the VM holds. The timers are
gone: a pack with an invalid read stays suspect until it is read whole and intact, and every upload that would
inherit it does that. `../read-back.md` has the options and the cost.

**Tests.** `eviction_rewrites_a_pack_that_was_damaged_after_its_checkpoint_and_that_nothing_has_read`, the
`read_back` tests of the engine and of `VmMachine`, and `upload_does_not_inherit_a_pack_in_which_a_concurrent_read_finds_damage`
with a delay of 60 s. `swarm` checks every final snapshot, and catches `r22_eviction_skips_read_back`.

**A wrong guess.** That the read-back could replace all tracking of seen defects. Two process tests then showed a
checkpoint that was confirmed over a pack which its host had just failed to read.
