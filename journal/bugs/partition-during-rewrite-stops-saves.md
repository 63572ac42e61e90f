# A host that is cut off during a rewrite stopped saving

Found by a model that tested the rewrites in parts on real processes.

**How it showed.** An intact template was reported as damaged, and a host then lost the coordinators for 20 s and died. Its session lost 20 s of writes with a `max_unsaved_age` of 4 s.
Without the report, or before rewrites had parts, it lost under 1 s.

**Cause.** Each part but the last has the basis `Partial`. The next part waits for its record, and `get_awaited_snapshot` allowed no unreported snapshot on top of it.

**Fix.** Any stored checkpoint can be the parent. The hint says that the snapshot may inherit damage, and the coordinator then records it as `suspect` and verifies it.
Starting no part without grants is not enough, because the awaited one may be stored already.

A host with grants stores none on top of a recorded part. That is a precaution for slow stores, with no measured gain: the failure in `orderings/rewrite_parts.rs` that prompted it had another cause.

**Tests.** `lifecycle/partition_during_rewrite_stops_saves`; `orderings/rewrite_parts.rs`.
