# A repeated binding of an accepted store dropped the acceptance

Found by a model that wrote none of the code, testing the fix of `used-acceptance-confirms-former-bucket.md`. A regression of that fix.

**How it showed.** After an upgrade, a backup of 9804ebf was restored into an empty bucket with `--accept-empty-store` on one
replica. The reply to its PUT of the marker was 3 s late, or the operator started the restore again before the confirmation.
The recovery stayed in `Reconciling` despite the flag, and asked for the marker of the lost bucket.

**Cause.** For a backup without a store id, `check_store_contents` accepts any marker of a store id, including the one that the
acceptance has just written. Another replica, or the next restore, then binds with `BindingBasis::Contents`, so the hosts' ids
are checked. The flag has no effect on a store that is bound.

**Failed attempt.** In 09f9a340 an acceptance first wrote `stores/accepted/cluster-marker`, and no restore of such a backup
bound a store with that object by its contents. The case passed, but [a leftover flag then confirmed a former bucket](acceptance-marker-confirms-former-bucket.md).
A stale read is worse than a recovery that waits, so the attempt was undone. Binding such a store as accepted without the flag has the same fault.

**Fix.** The acceptance writes that marker again, but it has no part in a binding. The confirmation ignores a host's id if the backup has
no store id, a replica has the flag, the store has the marker, and the host last learned the id in an incarnation up to the store's lowest
counter floor. A cluster that was restored into this store has only higher incarnations, so each of its moves still refuses the store.

**Cost.** One PUT for such an acceptance, and one GET and one listing for such a confirmation. After a repeated binding the flag must stay, or be
given again, until the confirmation. A cluster that was not restored, and moves into the accepted bucket of a trial restore and out again,
has lower incarnations: the flag then also gives up its later bucket.

**Tests.** `repeated_acceptance_needs_the_flag_and_ignores_no_later_move`; the cases `operator/retried_binding_drops_acceptance` and
`operator/acceptance_marker_confirms_former_bucket`, which need the released binary.
