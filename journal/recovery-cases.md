# Porting the recovery cases to the archived log

About 115 cases on real processes restored a backup, rolled back the replicas' disks or accepted an empty store. A replay
skips most of the code in which their bugs were, so many would have passed without reaching it. Each got one of four ports.

| Port | For | Helper |
|---|---|---|
| Replay with every agent alive | Counters, rolled-back disks, idle timeouts. They now expect no rollback. | `check_data_without_rollback` |
| Replay without a witness | Cases that need a forced eviction or a real rollback | `stop_witnesses`, or `excluded_hosts`, which sends `confirm-lost` |
| Import | Bugs of the store search and of adoption, which the importer keeps | `delete_archive` |
| Unsealed move | Cases that deleted a move record or used `--accept-empty-store` | `is_sealed=False`, `abandon_bucket` |

## Removed or weaker

| Case | Reason |
|---|---|
| `clients/record_hint_hidden_from_minio_recovery`, removed | It tested the key of a hint, and none is written. |
| `recovery/restore_reverts_idle_timeout_without_hint`, removed | It is a limit, which `idle_timeout_in_the_tail_reverts_and_no_data_is_lost` asserts. |
| `recovery/drained_with_kept_vm --alarm`, removed | Rolled-back disks start a recovery instead of an epoch alarm. |
| `operator/abandoned_move_blocks_restore`, options removed | They varied the move record. |
| `restore_reverts_uncaptured_idle_timeout`, `restore_drops_idle_timeout_of_unsaved_session` | Weaker: they wait for the archive, because the reply no longer does. |
| `late_tombstone_deletes_live_session` | A tombstone follows its archived delete, so only the outcome "deleted" remains. |
| `second_restore_*`, `unconfirmed_store_retires_accepted_vm` | A replay knows that the older VM was retired, so their first rollback starts a new VM. |

## Setups that the waits broke

- A drain's reply waits for the store, so `start_slow_drain` polls the host's state.
- A new SeaweedFS answers no PUT for about 15 s, which now delays the first create. The first guess, a hanging conditional
  PUT, was wrong: a plain PUT waited as long.
