# A lost log from before the upgrade revives a revoked key

**Open.** The expected failure is `operations/lost_log_before_upgrade_revives_key`.

**Found by:** A model that wrote a case for a [gap](../gaps-without-tests.md).

**Symptom:** The replicas' disks were rolled back to before a revocation by 0cb8704b, and the archive was lost. After the recovery with
`--abandon-timeline`, the key got 200.

**Cause:** Under rules version 5, [a suspension](recovery-revives-revoked-key.md) depends on a mark in the first state of a new Raft group. A recovery
from a lost log continues the existing group, so it has none.

**Options,** of which none was built: suspending in the existing commands would change the replay of 0cb8704b's logs. A new command would stop a replica
of that release, which can still be a member.
