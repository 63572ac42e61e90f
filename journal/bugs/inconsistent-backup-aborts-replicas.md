# An inconsistent backup with a valid checksum aborted every replica

Found by a model reading the code, and reproduced by a model that wrote none of it.

**How it showed.** The replicas stored the state and then aborted at each start, also with a good backup.

**Cause.** Decoding trusted the hosts' leases and the stored indexes.

**Fix.** A backup's facts are checked, and its indexes computed again, before anything is stored.

**Tests.** `backup_with_any_changed_byte_is_refused_or_recovers_without_a_panic`; the case
`recovery/inconsistent_backup_aborts_replicas`.
