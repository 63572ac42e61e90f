# A recovery that lacks a revocation's record revives its key

**Found by:** A model that tested [the earlier fix](import-revives-revoked-keys.md).

**Symptom:** A revoked key got 200 after a replay or an import with `--abandon-timeline`, after the import of a backup of 0cb8704b, and after an import
from a former bucket that no host had confirmed yet.

**Cause:** The revocation's only record was in the other bucket, or that release wrote none. The manual asked the operator to repeat it, and the key worked until then.

**Fix:** No node can tell which keys were revoked, so such a recovery suspends all until they are added again, by `tenant confirm-key` or by `cell sync` from a cell that knows.
Regions are no exception, because their cells share the bucket. After an import, a key also needs the hosts' confirmation of the bucket, as a create does.

A backup of 0cb8704b is recovered under its rules, whose logs must replay unchanged. So the first state of the new Raft group has a mark that no such log has, and the transitions depend on that.

**Cost:** After these recoveries no tenant is served until an operator has acted.

**Test:** The three tests of `crates/testing/sim/tests/recovery/keys.rs`, and the case `operations/recovery_revives_revoked_key`.
