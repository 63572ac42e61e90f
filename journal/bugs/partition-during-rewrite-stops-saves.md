# A host that is cut off during a rewrite stops saving

Open. Found by a model that tested the rewrites in parts on real processes.

**How it showed.** An intact template was reported as damaged, and a host then lost the coordinators for 20 s and died. Its session lost 20 s of writes with a `max_unsaved_age` of 4 s.
Without the report, or before rewrites had parts, it lost under 1 s.

**Cause.** Each part but the last has the basis `Partial`. The next part waits for its record, and `get_awaited_snapshot` allows no unreported snapshot on top of it.

**Options.** None was built. An intermediate part could be accepted as the parent, if the recorded snapshot is always verified. Starting no part without grants is not enough, because the awaited one may be stored already.

**Test.** The case `lifecycle/partition_during_rewrite_stops_saves`, an expected failure.
