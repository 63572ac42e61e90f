# A restore dropped the idle timeout of a session without a snapshot

Found by a model that wrote none of the code, testing restores from backups.

**How it showed.** A session was created after the backup, got an idle timeout, and was never saved. The restore recovered it from
its VM, with the cluster's timeout.

**Cause.** Hints were applied once, before the hosts reported their VMs. One without a matching record was dropped.

**Fix.** The state keeps such a hint, and applies it when a record with its first epoch appears, however late the host returns. It is
dropped when the id is created again, accepted or deleted, and by the next restore.

**Rejected.** A hidden record for each hint would skip the lookup of its tombstone, and would be removed after its retention.

**Cost.** One map in format version 4. The hint of a session whose host never returns stays in it until the next restore.

**Tests.** `restore_keeps_the_idle_timeout_of_a_session_that_only_its_vm_shows`, and the case
`recovery/restore_drops_idle_timeout_of_unsaved_session`.
