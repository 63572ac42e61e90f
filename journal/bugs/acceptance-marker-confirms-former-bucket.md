# The acceptance marker lets a leftover flag confirm the former bucket

Found by a model that wrote none of the code, testing the fix of `retried-binding-drops-acceptance.md`. A regression of that fix.

**How it showed.** A backup of 9804ebf was restored into an empty bucket, and one replica kept `--accept-empty-store`. After a
move, that backup was restored with the former bucket, which most hosts had too. The bucket was confirmed although all hosts
ran and knew of the move, and the rollback lacked a saved write (P1). c97bc77b refuses the bucket.

**Cause.** `check_store_contents` fails for a store with `stores/accepted/cluster-marker`. The restore has erased the record that
the flag was used, so the replica binds with `BindingBasis::Acceptance`, and `check_trusted_markers` ignores every id of the
hosts, including those issued after the first acceptance.

**Fix.** That fix was undone. [Its replacement](retried-binding-drops-acceptance.md) ignores only the ids from before the first acceptance.

**Tests.** `repeated_acceptance_needs_the_flag_and_ignores_no_later_move`; the case `operator/acceptance_marker_confirms_former_bucket`, which needs the released binary.
