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
| `recovery/restore_reverts_idle_timeout_without_hint`, removed | It is a limit, which `idle_timeout_in_the_tail_reverts_and_no_data_is_lost` asserts. The case is [an expected failure again](bugs/recovery-reverts-unarchived-idle-timeout.md). |
| `recovery/drained_with_kept_vm --alarm`, removed | Rolled-back disks start a recovery instead of an epoch alarm. |
| `operator/abandoned_move_blocks_restore`, options removed | They varied the move record. |
| `restore_reverts_uncaptured_idle_timeout`, `restore_drops_idle_timeout_of_unsaved_session` | Weaker: they wait for the archive, because the reply no longer does. |
| `late_tombstone_deletes_live_session` | A tombstone follows its archived delete, so only the outcome "deleted" remains. |
| `second_restore_*`, `unconfirmed_store_retires_accepted_vm` | A replay knows that the older VM was retired, so their first rollback starts a new VM. |

## The first run on real processes

The replay had only run in the simulator. Of 191 recovery and operator cases, these showed faults of the product. All were regressions.

| Case | Cause | Fix |
|---|---|---|
| `new_cluster_erases_trusted_store_id`, a stale read | An agent that joined a new, empty cluster overwrote its archived position in the lost one. | It first copies the record to a file that is named after that cluster. |
| `zeroed_log_position_confirms_former_bucket`, a stale read | An unreadable `log-position` was reported as no position. | Such a host counts as silent, and logs the file. |
| `upgrade_skips_restore_check`, a stale read | 9804ebf leaves neither a position nor an archive, and the listing of resuming sessions had been deleted. | That listing precedes the first timeline. A first try delayed the switch of the rules instead, which cannot work: the store's client is created after it. |
| `refused_agent_expires_at_once`, a false `rollback_required` | One `Restored` held back its whole batch during a store outage, so the host's running VMs were lost with the earlier lease. | The other reports are committed without it. |
| `long_listing_blocks_rollback`, `leader_corrupt_reads_kill_sessions` | A replica was ready before its new store address was recorded, so a fast rolling restart looked like an unsealed move. | `/readyz` waits for the first check of a new address. |
| `used_acceptance_confirms_former_bucket` | `fleet store open` blamed another cluster for a timeline that a peer had just opened. | It answers 503, and the repeated request succeeds. |

Following `docs/recovery.md` by hand found one more. Replicas with a mistyped `--restore-cluster` told every agent that it belongs to another cluster.
The agents exited, so the corrected recovery had no witness, and all four sessions needed consent. A recovering replica now answers 503 instead, and none does.

Other failures were in the setups:

- The upgrade tests had a `suspect_timeout` of one day, for which the replicas now wait for hosts at their former ports.
- A rollback first reads the whole snapshot, which took over 30 s at the 500 kB/s of `restore_collects_base_of_adopted_vm`.
- Two Btrfs cases ended with EIO, because a commit during their device fault aborted the file system. A host now syncs `log-position`
  at the heartbeat after each commit. A delay of 1 s was shorter than that interval; the cases now wait until the file is unchanged for 6 s.

The two idle timeout cases stay weaker. Their former form needs the reply to wait for the archive, which would make E2B's `connect` fail in a store outage.

## Setups that the waits broke

- A drain's reply waits for the store, so `start_slow_drain` polls the host's state.
- A new SeaweedFS answers no PUT for about 15 s, which now delays the first create. The first guess, a hanging conditional
  PUT, was wrong: a plain PUT waited as long.
