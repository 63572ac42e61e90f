# An incomplete snapshot over an unreadable pack gets no verdict

**Found by** the model that fixed `unreadable-pack-blocks-rewrite.md`. Another model then showed it on real processes.

**How it showed.** MinIO reported bit rot in a pack of which the VM held a part. After the eviction the session stayed `idle` and
`incomplete` for the 240 s of the longest run, and a read of its disk got no answer in 10 s.

**Cause.** A coordinator reaches no verdict on an object whose reads keep failing.

**Open.** A verdict from failed reads was rejected, since it would make sessions `dead` without evidence. No other fix was tried.

**Test.** The case `data/incomplete_snapshot_gets_no_verdict`, an expected failure.
