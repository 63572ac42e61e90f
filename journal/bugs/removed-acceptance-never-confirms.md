# Removing `--accept-empty-store` before the hosts returned blocked the confirmation

Found by a model that wrote none of the code, testing the fix of `released-backup-ignores-accepted-store.md`.

**How it showed.** A backup of 9804ebf was restored into an empty bucket while the agents were stopped. The replicas restarted
without the flag. After the agents' start, rollbacks and creates got 503 for the lost bucket's marker.

**Cause.** A start without the flag cleared the record from which the check inferred the acceptance.

**Fix, rejected options and cost.** See `used-acceptance-confirms-former-bucket.md`.

**Tests.** `accepted_store_is_confirmed_after_the_removal_of_the_flag`; the case `operator/removed_acceptance_never_confirms`.
