# The confirmation of a restored store depended on the current `--accept-empty-store` flag

Found by a model that wrote none of the code, testing the fix of `released-backup-ignores-accepted-store.md`. A regression of that fix.

**How it showed.** One replica kept the flag from an upgrade. After a move, a backup of 9804ebf was restored with the former
bucket. It was confirmed although all hosts knew of the move, and the rollback lacked a saved write.

**Cause.** For a backup without a store id, any recorded acceptance skipped the check of the hosts' ids. That record says only
that a replica has the flag, not that a binding needed it.

**Fix.** `BindStore` carries its basis: the marker, the contents or an acceptance. Only the last skips the check, for any backup.
A move keeps that state, and a restore or a binding by the contents clears it.

**Rejected.** Recording only the acceptances that were needed: a leftover flag would then accept a wrong bucket later.

**Cost.** The unreleased format version 4 has one more field in the state and in the command.

**Tests.** `acceptance_that_the_binding_did_not_need_skips_no_check`; the case `operator/used_acceptance_confirms_former_bucket`.
