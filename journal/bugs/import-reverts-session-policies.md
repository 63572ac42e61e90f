# An import restored internet access and automatic rollbacks (fixed)

A model that wrote none of the code found it with `operations/import_reverts_session_policies`. Both had been restricted after the backup. A cancelled
expiry returned too.

**Cause.** The import kept the backup's policies, although only the lost log had their updates.

**Fix.** An import, or a replay that gives up archived commands, closes each network, makes rollbacks manual and removes each expiry. The switch to
rules version 6 does so for what an earlier import has left. Copies of the policies in the store were rejected: the updates of 0cb8704b have none, and
a bucket that has lost its archive can lack those too.

**Cost.** After such a recovery, clients set these policies again, also where they had not changed.

**Test.** `import_leaves_no_policy_that_a_lost_update_can_have_restricted`.
