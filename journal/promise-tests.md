# The tests of each promise

`cargo test NAME` runs a test.

| Check | Compares the promises with | Runs |
|---|---|---|
| [Simulator invariants](../docs/testing.md#invariants) | The simulated VMs, stored objects and committed commands, at every change | In every `sandplane sim` run |
| [History checker](../docs/testing.md#histories) | What clients sent and received. It sees neither uploads nor VMs, nor whether a required rollback had a cause. | In `sim`, `bench`, `chaos` and `check` |
| [`sandplane chaos`](../docs/testing.md#faults-on-real-processes) | Real processes under faults. It also requires a cause for each reported loss. | `a_short_run_keeps_every_promise` |

[Planted bugs](../docs/planted-bugs.md) show that these checks find mistakes, and the [scenarios](../docs/testing.md#scenarios) run them
at 800 hosts.

| | State machines and snapshot engine | Real processes | The simulator's check can fail |
|---|---|---|---|
| P1 | `snapshot_is_recorded_only_on_top_of_the_saved_one`, `checkpoint_is_covered_only_by_a_later_capture`, `saved_snapshot_matches_the_model_under_faults_and_collection` | `resume_on_another_host_is_byte_exact_after_the_origin_is_destroyed`, `eviction_outlasts_a_restart_of_the_store`, `replica_with_an_empty_or_old_directory_never_answers_from_it` | `deleting_a_saved_pack_breaks_p1` |
| P2 | `vm_is_destroyed_only_after_its_final_snapshot_is_recorded`, `delete_stops_the_upload_before_the_destroy`, `silence_retires_no_vm_and_a_returning_host_loses_nothing` | `vm_is_kept_until_an_upload_that_outlasts_every_timeout_is_recorded`, `restarted_agent_adopts_its_vms_and_finishes_their_uploads` | `destroying_a_serving_or_uploading_vm_breaks_p2` |
| P3 | `leader_expires_a_lease_only_after_the_drift_allowance`, `no_grant_is_given_while_an_expiry_can_still_commit`, `new_leader_restarts_timers_and_voids_earlier_expiries` | `every_action_with_an_old_epoch_is_rejected`, `vm_stops_at_its_deadline_with_the_agent_killed`, `requested_rollback_restores_the_checkpoint_and_fences_the_old_vm` | `confirming_the_loss_of_a_running_host_breaks_p3` |
| P4 | `exit_needs_a_rollback_or_kills_an_unsaved_session`, `base_of_a_running_vm_is_a_root_and_approval_names_the_saved_snapshot`, `persistent_transfer_faults_stall_and_are_never_corruption` | `confirming_a_lost_host_settles_its_sessions`, `damaged_snapshot_is_reported_and_can_be_repaired_in_the_default_restore_mode` | `endless_eviction_leaked_object_and_unexplained_expiry_break_p4` |
| P5 | `return_during_upload_keeps_the_vm_and_voids_the_completion`, `idle_eviction_is_refused_if_the_vm_was_used_since`, `forced_eviction_gives_open_requests_a_grace_period` | `host_that_returns_after_its_lease_expired_has_lost_nothing`, `killed_vm_requires_a_rollback_or_is_dead` | `answering_a_write_after_the_final_capture_breaks_p5` |

`cargo test --test processes upgrade::` opens logs, a backup, templates, snapshots and host directories that
the releases 0dd6cdd and 9804ebf wrote. `crates/sandplane/tests/upgrade/run RELEASE` builds one of them and upgrades live stand-in
and QEMU guests; it needs root on Debian 12.

These tests run on one machine, where a power loss can only be simulated. `journal/promise-check.md`
records runs on separate machines, with dropped unsynced writes, partitions and clock steps.
