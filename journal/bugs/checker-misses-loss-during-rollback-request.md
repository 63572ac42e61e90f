# `check` missed a lost write while a request for a rollback was open

Found by a model that wrote none of the code, reviewing the fix of `checker-forgets-acknowledged-sequences.md`.

**How it showed.** After a request for a rollback timed out, a write through a coordinator was acknowledged. A later answer
lacked it at the same `rollback_count`, and the history passed.

**Cause.** An answer whose `rollback_count` was ambiguous neither raised the session's highest position nor was compared with it.

**Fix.** Such an answer counts with its lowest possible `rollback_count`, and each decrease of `write_sequence` adds one to that.
It is `acknowledged_write_lost` if that exceeds the number of requested rollbacks, or the count of a later response.
A checkpoint or a clean `idle` at that count now saves such a write too.

**Not covered.** The contents of a read with an ambiguous count are still not compared, and it counts as `unverified`.

**Tests.** `open_rollback_request_does_not_excuse_a_lost_write`, `open_rollback_request_explains_one_decrease_of_the_sequence` and
`checkpoint_saves_a_write_that_overlaps_a_rollback_request`.
