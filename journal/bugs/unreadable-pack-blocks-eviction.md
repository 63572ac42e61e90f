# A pack without a verdict blocked an eviction

**Found by** a model that wrote none of the code, testing the read-back on real processes.

**How it showed.** A session stayed `evicting` if MinIO cut the response for a pack with bit rot, or if its host corrupted each
read at another offset.

**Cause.** A verdict needs five equal defects, and the read-back retried without limit until it had one.

**Fix.** In a read-back or an upload, an object counts as damaged once its reads have failed for 10 s and then fail five more
times, each followed by a successful read of the marker. The VM then stores its pages again. An outage fails the marker too, and
a 503 counts only after 2 minutes, so that congestion does not start rewrites. MinIO can also answer 503 for an unreadable
object, so it must count in the end. A store that fails pack reads for that long, and serves the marker, causes needless rewrites.

**A wrong guess.** That only the read-back needed the limit. The rewrite then blocked on reading the packs of the failed upload,
which it tried to reuse.

**Tests.** `read_back_rejects_a_pack_that_stays_unreadable_while_the_store_answers`,
`rewrite_ends_although_each_read_of_a_reusable_pack_is_corrupt`,
`read_back_finds_no_damage_in_a_store_outage_or_while_its_packs_are_throttled`, and the cases `data/corrupt_reads_block_drain` and
`data/unreadable_pack_blocks_eviction`.
