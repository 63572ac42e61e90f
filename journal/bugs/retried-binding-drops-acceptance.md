# A repeated binding of an accepted store dropped the acceptance

Found by a model that wrote none of the code, testing the fix of `used-acceptance-confirms-former-bucket.md`. A regression of that fix.

**How it showed.** After an upgrade, a backup of 9804ebf was restored into an empty bucket with `--accept-empty-store` on one
replica. The reply to its PUT of the marker was 3 s late, or the operator started the restore again before the confirmation.
The recovery stayed in `Reconciling` despite the flag, and asked for the marker of the lost bucket.

**Cause.** For a backup without a store id, `check_store_contents` accepts any marker of a store id, including the one that the
acceptance has just written. Another replica, or the next restore, then binds with `BindingBasis::Contents`, so the hosts' ids
are checked. The flag has no effect on a store that is bound.

**Open.** Untried: record the acceptance in its marker, and bind with `BindingBasis::Acceptance` if such a marker is the only
evidence of the contents.

**Test.** The case `operator/retried_binding_drops_acceptance`, which needs the released binary.
