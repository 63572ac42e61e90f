# The history checker forgot the sequence of a write that overlapped a rollback

Found by a full run of the tests: `a_short_run_keeps_every_promise` failed with "the audit compared nothing",
[for the second time](checker-exhausts-its-states.md).

**Cause.** A write without a token has no known `rollback_count` while a request for a rollback is open. The checker treated it as a
write of unknown outcome even if it was acknowledged, so it tried every order of such writes, and every replacement by one that had
timed out. It therefore also accepted wrong orders. The failed run's history was not kept. In 120 more runs, which passed,
the most states were 1,535 of the permitted 4,096, and that session had six such writes in a row.

**Fix.** Such a write can take only its reported `write_sequence`. If a request that began after its answer finds the
`rollback_count` from before the write, no other write can take that sequence. The same 120 histories pass, with at most 99 states.
The load, the seed and the limit are unchanged.

**Not covered.** About 14 writes of one session that all time out can still exceed the limit.

**Tests.** `writes_that_overlap_a_rollback_keep_their_sequences` and `only_a_rollback_lets_an_unknown_write_replace_an_acknowledged_one`.
