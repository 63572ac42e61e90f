# The acceptance of a trial restore confirms a former bucket

Found by a model that wrote none of the code, testing the fix of `retried-binding-drops-acceptance.md`. d6d14e06 caused it, and names it as a cost; cf048861 passes the case.

**How it showed.** A trial restore of a backup of 9804ebf accepted an empty bucket. The original cluster moved into that bucket, and then
into another. A restore with the former of the two and `--accept-empty-store` was confirmed although the only host knew of the move, and the
rollback lacked a saved write.

**Cause.** `find_acceptance_floor` in `crates/control/coordinator/src/store_witnesses.rs` finds the trial's marker and floor. The original
cluster's incarnations are below that floor, so every id of its hosts is ignored.

**Left open at first,** if the move out of that bucket is not recorded there; the record of 42f7dba6 refuses the restore. d6d14e06 stays, because one late
reply blocked a recovery without it, whereas this needs a trial restore, two moves, a failed record, the wrong bucket and the flag. Untried: delete `stores/accepted/cluster-marker` from the new bucket before a move is committed.

**Test.** The case `operator/trial_acceptance_confirms_former_bucket`.

**Closed by the [archived log](../archived-log.md).** `--abandon-timeline` names one timeline, so it excuses no other. The case passes.
