# A read-back read packs that had been collected

**Found by** a model that wrote none of the code, testing the read-back on real processes.

**How it showed.** An eviction without any fault raised `SandplaneInvalidReads`, and waited for packs that no snapshot needed.

**Cause.** The read-back of a parent continues after its successor is saved, and the collector then deletes the replaced packs.

**Fix.** Once a successor is stored, the parent's read-back cancels each pack that the successor does not inherit. It does not
count a missing object, since a DELETE can come first. The final read-back reads whatever was not verified, and counts it.

**Rejected.** Replacing the parent's read-back by the successor's, which discards the requests in flight.

**Tests.** `read_back_of_a_former_parent_neither_counts_nor_awaits_the_packs_that_were_replaced`, and the case
`data/read_back_reads_collected_packs`.
