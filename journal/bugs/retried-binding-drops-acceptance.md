# A repeated binding of an accepted store dropped the acceptance

Found by a model that wrote none of the code, testing the fix of `used-acceptance-confirms-former-bucket.md`. A regression of that fix.

**How it showed.** After an upgrade, a backup of 9804ebf was restored into an empty bucket with `--accept-empty-store` on one
replica. The reply to its PUT of the marker was 3 s late, or the operator started the restore again before the confirmation.
The recovery stayed in `Reconciling` despite the flag, and asked for the marker of the lost bucket.

**Cause.** For a backup without a store id, `check_store_contents` accepts any marker of a store id, including the one that the
acceptance has just written. Another replica, or the next restore, then binds with `BindingBasis::Contents`, so the hosts' ids
are checked. The flag has no effect on a store that is bound.

**Fix.** An acceptance in the restore of such a backup first writes `stores/accepted/cluster-marker`. No such restore binds a store
with that object by its contents, so only a replica with the flag binds it, as for a backup with a store id.

**Rejected.** Binding such a store as accepted without the flag: after a later move, that would confirm the former bucket.

**Cost.** Each later restore of a backup without a store id into that bucket, or a copy of it, needs the flag again. The flag then
skips the check of the hosts' ids, as it does for a backup with a store id.

**Tests.** `repeated_restore_into_an_accepted_store_is_confirmed`; the case `operator/retried_binding_drops_acceptance`, which needs
the released binary.
