# An unreadable pack blocked a rewrite

**Found by** a model that wrote none of the code, testing the read-back against MinIO with bit rot.

**How it showed.** The read-back rejected a pack of which the VM held only a part. The rewrite never captured, so the session
stayed `evicting`, and after a return no checkpoint succeeded.

**Cause.** Only uploads and read-backs gave up on an object that stays unreadable. The rewrite first loads the missing pages,
and that load, with its salvage of single frames, retried without limit.

**Fix.** Both apply the same rule. The pages stay missing and are inherited, so the snapshot is `incomplete`. The engine remembers
such objects for 2 minutes, or the read-back, the base, the saved snapshot and each salvage would each wait 10 s or 2 minutes in turn.
The background load pauses during a rewrite, which otherwise waited 30 s for it to stall on the same pack.

**A second hang,** found by a model that reviewed the fix. A checkpoint then waited 10 minutes for a verdict on that snapshot, which a
coordinator never reaches on an object whose reads keep failing. It now gives 409 after 20 s. A verdict from failed reads was rejected,
since it would make sessions `dead` without evidence.

**Tests.** `a_checkpoint_is_refused_if_its_incomplete_snapshot_gets_no_verdict`,
`load_for_a_rewrite_gives_up_on_packs_that_stay_unreadable_while_the_store_answers`, and the case
`data/unreadable_pack_blocks_rewrite`.
