# A repeated binding of an accepted store dropped the acceptance

Found by a model that wrote none of the code, testing the fix of `used-acceptance-confirms-former-bucket.md`. A regression of that fix.

**How it showed.** After an upgrade, a backup of 9804ebf was restored into an empty bucket with `--accept-empty-store` on one
replica. The reply to its PUT of the marker was 3 s late, or the operator started the restore again before the confirmation.
The recovery stayed in `Reconciling` despite the flag, and asked for the marker of the lost bucket.

**Cause.** For a backup without a store id, `check_store_contents` accepts any marker of a store id, including the one that the
acceptance has just written. Another replica, or the next restore, then binds with `BindingBasis::Contents`, so the hosts' ids
are checked. The flag has no effect on a store that is bound.

**Open, after a failed attempt.** In 09f9a340 an acceptance first wrote `stores/accepted/cluster-marker`, and no restore of such a backup
bound a store with that object by its contents. The case passed, but [a leftover flag then confirmed a former bucket](acceptance-marker-confirms-former-bucket.md).
A stale read is worse than a recovery that waits, so the attempt was undone. Binding such a store as accepted without the flag has the same fault.

**Untried.** Store the first acceptance's counter floor in that marker, and let a repeated acceptance ignore only the ids that
hosts learned in earlier incarnations, as `acceptance_counter_floor` does.

**Test.** The case `operator/retried_binding_drops_acceptance`, an expected failure that needs the released binary.
