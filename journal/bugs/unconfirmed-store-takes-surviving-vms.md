# Surviving VMs were saved to an unconfirmed former bucket and destroyed

Found by a model that wrote none of the code, testing the hosts' confirmation of a restored store.

**How it showed.** A backup from before a move was restored with the former bucket on every node, while the agents were
stopped or paused. When they returned, a rollback got 503, but their VMs were saved to the former bucket and destroyed. After
the restore with the right bucket, one session lacked an acknowledged write, and one created after the backup gave 404.

**Cause.** A recovery without hosts defers the confirmation, and only creates, deletes and rollbacks waited for it.

**Fix.** `remove_foreign_snapshots` drops every report of a snapshot while the store is unconfirmed, so an adopted VM stays
frozen. While a host has a VM, each replica repeats the confirmation, because otherwise only a client's request would end
those evictions. An `expired` host delays that by `--suspect-timeout`, or the first host to start would decide alone.
An unbounded wait caused [a regression](expired-host-blocks-save-after-restore.md).

**Rejected.** Refusing the adoption as well: a session that only its VM shows would give 404 meanwhile, and a create of its id
would confirm the store and precede the host's next report, with the right bucket too.

**Cost.** After a recovery without hosts, sessions with a VM stay `evicting` until every host holds a lease or is `lost`, that timeout ends, or
until the first create, delete or rollback. The hosts still upload, so the former bucket gets unrecorded snapshots. If no
host that knows of the move holds a lease by then, the
[open variant](uninformed-hosts-confirm-former-bucket.md) now needs no client's request, only a surviving VM.

**Test.** `operator/unconfirmed_store_takes_surviving_vms`,
`surviving_vm_outlives_a_restore_with_the_former_bucket` and `expired_host_delays_the_save_of_a_surviving_vm_by_the_suspect_timeout`.
