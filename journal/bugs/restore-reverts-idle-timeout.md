# A restore reverted idle timeouts

Found by a model that wrote none of the code, testing restores and lost logs.

**How it showed.** A timeout of one day that was set after the backup was 60 s again after the restore.

**Cause.** Only the replicated state held the timeout.

**Fix.** The lineage in each manifest and VM holds the timeout with the generation of its update, and the recovery
takes the newest. For an update after the session's last capture, see `restore-reverts-uncaptured-idle-timeout.md`.

**Cost.** A few bytes in each manifest and assignment.

**Tests.** `idle_timeout_is_the_later_of_the_backup_and_the_manifest`; the case
`recovery/restore_reverts_idle_timeout`.
