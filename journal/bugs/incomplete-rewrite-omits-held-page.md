# An incomplete rewrite omits a page that its VM holds

**Found by** `swarm` seeds 64015809 and 64055489 of e5be025f, the only failures in 70,000, both with `good_copy_not_saved`.

**Seed 64015809 was a real loss.** A successful repair of lost pages woke the repair loop before the VM's next report, so the loop
repaired the same pages again. If their pack was damaged by then, that second attempt marked pages that the VM held as unrepairable. Only a
successful repair removed the mark, so every later rewrite inherited those pages from the damaged pack, and an eviction destroyed the only good copy.

**The first guess was wrong for that seed, but is a bug too.** A rewrite read the unrepairable pages before its capture, and omitted
one that was repaired in between.

**Seed 64055489 was an error of the monitor.** A deferred drain outlived a lost lease. The VM returned at 29.085 s, its read-back began at
29.696 s, and the pack was damaged at 29.742 s. The monitor dated the eviction at `DrainReady`, 30.097 s, although a drain reads each page
only once. It now dates it at the VM's return.

**Fix.** Each report of the VM removes the mark from the pages that it holds, and a failed repair marks only pages that are still lost.
A page loses its mark before it is offered to the VM, and a rewrite reads the marks again after its capture. Both seeds passed with only the
first of these changes and the monitor's, on e5be025f.

**Tests.** `eviction_stores_a_repaired_page_whose_pack_is_damaged_after_the_repair` and
`rewrite_stores_a_page_that_is_repaired_after_it_was_found_unreadable`. They replace the seeds, which name other runs after any change.
