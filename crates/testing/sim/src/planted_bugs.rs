//! The catalog of deliberate bugs. `docs/planted-bugs.md` describes each.

use sandplane_testpoint::HAS_PLANTED_BUGS;

use crate::Invariant::{self, Isolation, P1, P2, P3, P4, P5, Process};

/// A guard of the production code that `RunOptions::planted_bug` can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlantedBug {
    /// The argument of `is_bug_planted`. A prefix such as `r4_` names the rule that it breaks.
    pub name: &'static str,
    /// What must catch it.
    pub detection: Detection,
}

/// What must catch a [`PlantedBug`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detection {
    /// The `swarm` scenario.
    Swarm {
        /// The invariant of the first violation.
        invariant: Invariant,
        /// Its `Violation::rule`.
        check: &'static str,
        /// One of the seeds below this bound has that violation.
        seed_bound: u64,
    },
    /// The scripted test in this file, relative to `crates`.
    Test(&'static str),
}

/// Every planted bug in this build: none without the `planted-bugs` feature.
pub const PLANTED_BUGS: &[PlantedBug] = if HAS_PLANTED_BUGS { CATALOG } else { &[] };

const ADOPTION_TEST: &str = "core/lifecycle/tests/machines/recovery/adoption.rs";
const ANSWERS_TEST: &str = "testing/sim/tests/recovery/answers.rs";
const CELLS_TEST: &str = "control/router/tests/region/uniqueness.rs";
const REGION_CATALOG_TEST: &str = "control/router/tests/region/catalog.rs";
const CONSENSUS_TEST: &str = "control/consensus/tests/simulated/planted.rs";
const EXPIRY_TEST: &str = "core/lifecycle/tests/machines/expiry.rs";
const IO_TEST: &str = "data/snapshot/tests/engine/lazy/io_scheduler.rs";
const MIGRATION_TEST: &str = "testing/sim/tests/orderings/migrations.rs";
const UNREPORTED_TEST: &str = "testing/sim/tests/orderings/unreported.rs";
const UNSAVED_AGE_TEST: &str = "testing/sim/tests/orderings/unsaved_age.rs";
const PAGING_TEST: &str = "vm/vm-stand-in/src/tests/paging.rs";
const RECOVERY_TEST: &str = "core/lifecycle/tests/machines/recovery.rs";
const MOVES_TEST: &str = "testing/sim/tests/recovery/bucket_moves.rs";
const BACKUPS_TEST: &str = "testing/sim/tests/recovery/backups.rs";
const RECHECK_TEST: &str = "testing/sim/tests/recovery/integrity.rs";
const RESTORE_TEST: &str = "testing/sim/tests/restore.rs";

const fn expect_swarm(
    name: &'static str,
    invariant: Invariant,
    check: &'static str,
    seed_bound: u64,
) -> PlantedBug {
    PlantedBug { name, detection: Detection::Swarm { invariant, check, seed_bound } }
}

const fn expect_test(name: &'static str, path: &'static str) -> PlantedBug {
    PlantedBug { name, detection: Detection::Test(path) }
}

/// Any change of the simulated code changes what each seed does. So a bound is at least 20 times
/// the seed of a measured first catch, or 5,000 for a bug that is too rare for each run of the tests.
const CATALOG: &[PlantedBug] = &[
    expect_swarm("r33_received_pages_are_clean", P1, "saved_contents_differ", 400),
    expect_test("r33_base_is_replaced", MIGRATION_TEST),
    expect_test("r33_freeze_precedes_archive", MIGRATION_TEST),
    expect_swarm("r34_source_thaws_without_abort", P3, "superseded_vm_can_run", 400),
    expect_test("r34_freeze_has_no_deadline", MIGRATION_TEST),
    expect_test("r34_source_skips_read_back", MIGRATION_TEST),
    expect_test("r34_recovery_adopts_inherited_vm", "testing/sim/tests/recovery/replay.rs"),
    expect_test("r34_recovery_thaws_source", "testing/sim/tests/recovery/replay.rs"),
    expect_test("r34_recovery_destroys_destination", "testing/sim/tests/recovery/destinations.rs"),
    expect_test(
        "r34_recovery_saves_aborted_destination",
        "testing/sim/tests/recovery/destinations.rs",
    ),
    expect_test("r14_import_names_build_by_template", "testing/sim/tests/recovery/imports.rs"),
    expect_test("r14_rollback_precedes_hint", "testing/sim/tests/recovery/imports.rs"),
    expect_test("r29_position_ignores_import", "testing/sim/tests/recovery/imports.rs"),
    expect_test("r40_reported_vm_claims_foreign_id", ADOPTION_TEST),
    expect_swarm("r1_evict_ignores_epoch", P3, "stale_epoch_accepted", 100),
    expect_swarm("r1_host_accepts_old_token", P3, "stale_token_accepted", 100),
    expect_swarm("r1_replacement_keeps_epoch", P3, "epoch_not_raised", 200),
    expect_swarm("r2_accepts_stale_completion", P3, "unbound_vm_can_run", 1000),
    expect_swarm("r2_capture_stays_final_after_run", P5, "answered_writes_not_saved", 500),
    expect_swarm("r2_records_older_snapshot", P1, "saved_snapshot_regressed", 1500),
    expect_swarm("r3_restores_missing_vm", P5, "vm_recreated", 1000),
    expect_swarm("r3_runs_before_activation", P3, "ran_before_activation", 100),
    expect_swarm("r4_destroy_ignores_upload", P2, "destroyed_during_upload", 500),
    expect_swarm("r4_silence_retires_vm", P4, "needless_loss", 200),
    expect_swarm("r5_eviction_ignores_activity", P2, "evicted_while_in_use", 1000),
    expect_swarm("r5_precopy_counts_as_final", P3, "unbound_vm_can_run", 1000),
    expect_swarm("r6_applies_outdated_update", P5, "vm_recreated", 1500),
    expect_test("io_faults_limit_read_backs", IO_TEST),
    expect_test("io_ignores_classes", "data/snapshot/src/io/semaphore.rs"),
    expect_test("io_stopped_vm_keeps_budget", IO_TEST),
    expect_test("io_window_has_no_floor", IO_TEST),
    expect_test("r7_appends_batch_twice", CONSENSUS_TEST),
    expect_test("r7_ignores_tombstone", "testing/sim/tests/replicas.rs"),
    expect_test(
        "r7_outdated_tombstone_lookup_applies",
        "core/lifecycle/tests/machines/tombstones.rs",
    ),
    expect_swarm("r7_late_idle_timeout_applies", P5, "idle_timeout_reverted", 5000),
    expect_swarm("r7_late_registration_applies", Process, "unexpected_exit", 500),
    expect_swarm("r7_late_resume_wakes_session", P3, "resume_after_call_returned", 2000),
    expect_swarm("r7_loss_keeps_epoch", P5, "rollback_after_call_returned", 5000),
    expect_swarm("r7_repeated_drain_refused", P4, "drain_not_idempotent", 200),
    expect_swarm("r7_retry_unknown_guest_request", P5, "unexplained_write", 200),
    expect_swarm("r7_rollback_epoch_stays_valid", P3, "stale_epoch_accepted", 2000),
    expect_swarm("r7_rollback_ignores_epoch", P5, "unrequested_rollback", 1500),
    expect_swarm("r8_capture_cleans_pages", P1, "saved_contents_differ", 1000),
    expect_swarm("r8_compaction_drops_unread_pages", P1, "saved_contents_differ", 500),
    expect_swarm("r8_failed_put_counts_as_stored", P1, "saved_snapshot_not_restorable", 1000),
    expect_swarm("r8_failed_put_leaks_slot", P4, "not_settled", 1000),
    expect_swarm("r8_write_during_upload_is_clean", P1, "saved_contents_differ", 100),
    expect_swarm("r8_unreadable_capture_is_kept", P4, "not_settled", 5000),
    expect_swarm("r9_suspect_host_is_unreachable", P3, "unbound_vm_can_run", 200),
    expect_swarm("r10_expiry_ignores_drift", P3, "unbound_vm_can_run", 1000),
    expect_swarm("r10_grant_during_expiry", P3, "unbound_vm_can_run", 1500),
    expect_swarm("r10_grant_unfreezes_all_vms", P3, "unbound_vm_can_run", 2000),
    expect_swarm("r10_grant_without_quorum", P3, "unbound_vm_can_run", 2000),
    expect_test("r10_joins_started_round", CONSENSUS_TEST),
    expect_swarm("r10_lease_counts_from_reply", P3, "unbound_vm_can_run", 1500),
    expect_swarm("r11_no_check_before_response", P3, "answered_while_frozen", 200),
    expect_swarm("r11_vm_ignores_deadline", P3, "unbound_vm_can_run", 300),
    expect_swarm("r12_absence_is_exit", P4, "needless_loss", 5000),
    expect_swarm("r12_drained_before_search", P2, "drained_with_unsaved_vm", 2000),
    expect_swarm("r12_lost_vm_blocks_drain", P4, "drain_not_ended", 2000),
    expect_swarm("r32_wrong_peer_answer_is_damage", P4, "damage_without_store_evidence", 1000),
    expect_swarm("r37_confirms_unapplied_policy", P3, "sent_against_confirmed_policy", 100),
    expect_swarm("r37_gateway_ignores_deadline", P3, "sent_without_lease", 200),
    expect_swarm("r29_destroy_precedes_archive", P2, "destroyed_before_archive", 100),
    expect_swarm("r12_trust_unverified_dirty_tracking", P1, "saved_contents_differ", 5000),
    expect_test("r13_campaigns_below_floor", CONSENSUS_TEST),
    expect_test("r13_ignores_term_floor", CONSENSUS_TEST),
    expect_swarm("r13_skips_silent_peer", Invariant::Consensus, "log_diverged", 1000),
    expect_test("r13_votes_below_log_floor", CONSENSUS_TEST),
    expect_test("r14_accepts_foreign_replica", CONSENSUS_TEST),
    expect_swarm("r14_adopts_foreign_vms", P2, "foreign_vm_changed", 500),
    expect_test("r1_restore_repeats_counters", RESTORE_TEST),
    expect_test("r10_lease_ignores_wall_clock", "testing/sim/tests/host_pauses.rs"),
    expect_test("r12_drained_without_grant", "testing/sim/tests/heartbeats.rs"),
    expect_test("r12_drained_without_inventory", RESTORE_TEST),
    expect_test("r14_adoption_ends_by_timer", ADOPTION_TEST),
    expect_test("r7_removal_skips_fence", "testing/sim/tests/recovery/removals.rs"),
    expect_test("r15_move_keeps_store_id", MOVES_TEST),
    expect_test("r29_writer_reads_each_segment", "testing/sim/tests/recovery/archive.rs"),
    expect_test("r29_archive_is_not_scrubbed", "testing/sim/tests/recovery/outdated_archive.rs"),
    expect_test(
        "r29_backup_omits_archive_position",
        "testing/sim/tests/recovery/outdated_archive.rs",
    ),
    expect_test("r29_recovery_ignores_tail_vm", "testing/sim/tests/recovery/replay.rs"),
    expect_test("r29_recovery_skips_fence", RESTORE_TEST),
    expect_test("r29_trimmed_key_counts_as_archived", RESTORE_TEST),
    expect_test("r29_restarted_agent_is_witness", "testing/sim/tests/recovery/replay.rs"),
    expect_test("r15_former_store_snapshot_is_recorded", BACKUPS_TEST),
    expect_test("r15_kept_snapshot_is_trusted", MOVES_TEST),
    expect_test("r14_restore_ignores_hosts_store", MOVES_TEST),
    expect_test("r14_late_tombstone_applies", BACKUPS_TEST),
    expect_test("r14_lost_log_is_ignored", RECOVERY_TEST),
    expect_test("r14_resume_precedes_log_check", "testing/sim/tests/recovery/lost_log.rs"),
    expect_test(
        "r14_log_check_ignores_archive",
        "testing/sim/tests/recovery/archive_comparison.rs",
    ),
    expect_test(
        "r14_compaction_hides_lost_log",
        "testing/sim/tests/recovery/archive_comparison.rs",
    ),
    expect_swarm("r38_policy_ignores_epoch", P5, "unrequested_rollback", 200),
    expect_test("r7_client_returns_lost_binding", "testing/sim/tests/recovery/rollback_policy.rs"),
    expect_test("r38_policy_accepts_recovery", "testing/sim/tests/recovery/rollback_policy.rs"),
    expect_test("r14_manifest_omits_rollback", "testing/sim/tests/recovery/replay.rs"),
    expect_test("r14_discarded_capture_returns", "testing/sim/tests/recovery/lost_log.rs"),
    expect_test("r14_rollback_trusts_first_listing", BACKUPS_TEST),
    expect_test("r14_rollback_trusts_listings", BACKUPS_TEST),
    expect_test("r16_collects_newest_capture", RESTORE_TEST),
    expect_test("r14_restore_ignores_lineage", RESTORE_TEST),
    expect_test("r14_restore_ignores_tombstones", RESTORE_TEST),
    expect_test("r16_adoption_forgets_base", ADOPTION_TEST),
    expect_test("r14_restore_ignores_old_leases", RESTORE_TEST),
    expect_test("r14_restored_session_is_current", RESTORE_TEST),
    expect_test("r15_adopted_vm_is_not_paged", "testing/sim/tests/paging.rs"),
    expect_swarm("r15_full_capture_lacks_pages", P4, "not_settled", 500),
    expect_test("r15_late_install_overwrites_write", PAGING_TEST),
    expect_test("r15_missing_page_reads_as_zeros", PAGING_TEST),
    expect_test("r15_partial_write_skips_load", PAGING_TEST),
    expect_swarm("r15_one_invalid_read_is_corruption", P4, "needless_corruption", 1000),
    expect_swarm("r15_read_around_ignores_overrides", P1, "restored_contents_differ", 5000),
    expect_test("r15_replica_marks_its_store", "testing/sim/tests/orderings/wrong_store.rs"),
    expect_swarm("r15_skip_frame_checksum", P1, "restored_contents_differ", 1000),
    expect_swarm("r15_unreadable_frame_reads_as_zeros", P1, "restored_contents_differ", 5000),
    expect_swarm("r15_zero_page_reads_template", P1, "restored_contents_differ", 500),
    expect_swarm("r16_cache_forgets_sessions_at_restart", P4, "cached_data_leaked", 1000),
    expect_swarm("r16_cache_keeps_deleted_session", P4, "cached_data_leaked", 200),
    expect_swarm("r16_collects_from_stale_state", P1, "saved_object_deleted", 500),
    expect_swarm("r16_collects_page_source", P1, "page_source_deleted", 1000),
    expect_swarm("r16_collects_unrecorded_packs", P1, "saved_snapshot_not_restorable", 100),
    expect_swarm("r16_delete_keeps_metadata", P4, "metadata_leaked", 100),
    expect_swarm("r16_references_omit_older_packs", P1, "saved_object_deleted", 100),
    expect_test("r20_corruption_is_not_rechecked", RECHECK_TEST),
    expect_test("r20_leader_read_is_verdict", RECHECK_TEST),
    expect_test("r20_template_damage_skips_idle_sessions", RECHECK_TEST),
    expect_swarm("r20_host_read_is_verdict", P4, "needless_corruption", 500),
    expect_swarm("r20_resume_skips_verification", P4, "not_settled", 1000),
    expect_test("r21_waits_for_next_heartbeat", "testing/sim/tests/heartbeats.rs"),
    expect_test("r21_abandons_slow_stream", "testing/sim/tests/heartbeats.rs"),
    expect_test("r21_heartbeat_waits_behind_lost_request", "testing/sim/tests/heartbeats.rs"),
    expect_swarm("r21_counts_silence_without_quorum", P4, "unexplained_expiry", 5000),
    expect_swarm("r21_counts_silence_without_commits", P4, "unexplained_expiry", 2000),
    expect_swarm("r21_discards_late_grant", P4, "unexplained_expiry", 1000),
    expect_swarm("r21_forgets_proposed_expiry", P3, "unbound_vm_can_run", 5000),
    expect_swarm("r21_recorded_silence_outlives_renewal", P4, "unexplained_expiry", 200),
    expect_swarm("r22_eviction_skips_read_back", P2, "good_copy_not_saved", 1000),
    expect_swarm("r22_host_ignores_damage", P4, "not_settled", 5000),
    expect_swarm("r22_partial_reported_as_full", P1, "damage_not_reported", 5000),
    expect_swarm("r22_rewrite_skips_clean_pages", P2, "good_copy_not_saved", 5000),
    expect_swarm("r22_rewrite_trusts_template", P2, "good_copy_not_saved", 5000),
    expect_test("r22_rollback_is_verified_in_copy", "testing/sim/tests/orderings/damage.rs"),
    expect_test("r22_rollback_skips_verification", "testing/sim/tests/orderings/damage.rs"),
    expect_swarm("r22_verdict_ignored_while_active", P1, "damage_overlooked", 1000),
    expect_swarm("r23_age_omits_upload_time", P4, "max_unsaved_age_exceeded", 500),
    expect_swarm("r23_only_requests_are_unsaved", P1, "unsaved_age_too_low", 1000),
    expect_test("r23_drain_suspends_age", UNSAVED_AGE_TEST),
    expect_test("r23_saves_wait_for_coordinators", "testing/sim/tests/swarm.rs"),
    expect_test("r23_rollback_ignores_unreported", "testing/sim/tests/swarm.rs"),
    expect_test("r23_migration_stops_unreported_saves", UNREPORTED_TEST),
    expect_test("r23_unreported_session_is_dead", UNREPORTED_TEST),
    expect_test("r23_load_waits_for_disk", UNSAVED_AGE_TEST),
    expect_test("r23_migration_read_back_suspends_age", UNSAVED_AGE_TEST),
    expect_test("r23_migrations_cancel_checkpoints", UNSAVED_AGE_TEST),
    expect_test("r23_restart_resets_age", UNSAVED_AGE_TEST),
    expect_test("r23_rewrite_suspends_age", "testing/sim/tests/orderings/rewrite_parts.rs"),
    expect_test("r23_save_waits_for_disk", UNSAVED_AGE_TEST),
    expect_test("r23_signal_restarts_measurement", UNSAVED_AGE_TEST),
    expect_test("r23_upload_ignores_deadline", UNSAVED_AGE_TEST),
    expect_swarm("r23_unknown_count_is_clean", P1, "unsaved_age_too_low", 5000),
    expect_swarm("r25_answers_before_host_applies", P3, "binding_returned_early", 100),
    expect_test("r26_unhealthy_host_is_ineligible", "core/lifecycle/tests/machines/placement.rs"),
    expect_swarm("r26_unhealthy_host_loses_lease", P4, "unexplained_expiry", 200),
    expect_swarm("r27_deferred_drain_never_continues", P4, "drain_not_ended", 2000),
    expect_swarm(
        "r28_switch_ignores_silent_replica",
        Invariant::Consensus,
        "rules_not_supported",
        1000,
    ),
    expect_swarm("r35_collects_by_owner", P1, "shared_object_deleted", 100),
    expect_swarm("r35_entry_forgets_ancestors", P1, "shared_object_deleted", 200),
    expect_test("r35_adoption_forgets_inherited_snapshot", "testing/sim/tests/recovery/forks.rs"),
    expect_test("r35_import_forgets_lenders", "testing/sim/tests/recovery/forks.rs"),
    expect_swarm("r35_snapshot_loses_template", P1, "template_object_deleted", 400),
    expect_swarm("r36_entry_takes_earlier_snapshot", P5, "fork_lacks_write", 100),
    expect_test("client_drops_refused_setting", ANSWERS_TEST),
    expect_test("failed_create_returns_other_session", ANSWERS_TEST),
    expect_test("refused_setting_succeeds", ANSWERS_TEST),
    expect_test("repeated_create_ignores_settings", "core/lifecycle/tests/machines/idempotency.rs"),
    expect_test("r20_create_ignores_snapshot_damage", ANSWERS_TEST),
    expect_test("r20_slow_peer_is_ignored", ANSWERS_TEST),
    expect_test("r29_unarchived_fork_fails_list", ANSWERS_TEST),
    expect_test("r33_migrate_accepts_other_host", ANSWERS_TEST),
    expect_test("r36_other_fork_is_repeat", "core/lifecycle/tests/machines/catalog.rs"),
    expect_test("r40_former_owner_creates", CELLS_TEST),
    expect_test("r40_handover_omits_ids", CELLS_TEST),
    expect_swarm("r41_qualified_path_is_trusted", Isolation, "foreign_name_resolved", 100),
    expect_swarm("r41_resume_ignores_quota", Isolation, "quota_exceeded", 200),
    expect_swarm("r41_stale_replica_accepts_key", Isolation, "revoked_key_accepted", 400),
    expect_test("r41_cell_never_catches_up", REGION_CATALOG_TEST),
    expect_test("r41_copy_trusts_outdated_read", "control/router/tests/region/removals.rs"),
    expect_test("r41_delete_skips_closing", REGION_CATALOG_TEST),
    expect_test("r41_forgets_unknown_key", REGION_CATALOG_TEST),
    expect_test("r41_imported_cell_accepts_keys", REGION_CATALOG_TEST),
    expect_test("r41_late_quota_copy_applies", REGION_CATALOG_TEST),
    expect_test("r41_late_tag_copy_applies", REGION_CATALOG_TEST),
    expect_test("r41_tenant_name_is_reused", REGION_CATALOG_TEST),
    expect_test("r37_import_keeps_policies", EXPIRY_TEST),
    expect_swarm("r42_early_eviction_is_timeout", P2, "expired_while_in_use", 600),
    expect_swarm("r42_evict_keeps_timeout", P2, "cancelled_timeout_deleted", 200),
    expect_swarm("r42_extension_precedes_archive", P2, "expired_under_former_setting", 2000),
    expect_test("r42_failed_create_keeps_expiry", EXPIRY_TEST),
    expect_swarm("r42_outage_counts_as_idle", P2, "expired_while_in_use", 500),
    expect_swarm("r42_timeout_survives_change", P2, "expired_while_in_use", 700),
    expect_test("raft_log_skips_fsync", CONSENSUS_TEST),
    expect_swarm("raft_log_trusts_page_cache", Process, "unexpected_exit", 1000),
    expect_test("waiting_request_keeps_permit", "testing/sim/tests/admission.rs"),
    expect_swarm("r30_pin_is_not_synced", P2, "good_copy_not_saved", 2000),
    expect_test("r30_drained_with_pins", "testing/sim/tests/orderings/pins.rs"),
    expect_test("r30_pin_is_not_verified", "testing/sim/tests/orderings/pins.rs"),
    expect_test("r30_restart_forgets_pins", "testing/sim/tests/orderings/pins.rs"),
    expect_test("r30_scrub_ignores_damage", "testing/sim/tests/orderings/pins.rs"),
    expect_test("r30_marker_proves_store", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_purge_ignores_lender_mark", "testing/sim/tests/recovery/forks.rs"),
    expect_test("r30_pins_displace_template_copy", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_purge_precedes_archive", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_purge_trusts_local_state", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_repair_in_sealed_bucket", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_restart_resets_pin_age", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_rollback_pins_no_template", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r30_unreadable_file_has_no_pin", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r36_catalog_is_only_in_log", "testing/sim/tests/recovery/forks.rs"),
    expect_test("r35_loan_claims_later_captures", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test("r35_purge_trusts_listing", "testing/sim/tests/orderings/pin_evidence.rs"),
    expect_test(
        "r16_repair_restores_collected_object",
        "testing/sim/tests/orderings/pin_evidence.rs",
    ),
    expect_test(
        "r20_only_dead_sessions_are_rechecked",
        "testing/sim/tests/orderings/pin_evidence.rs",
    ),
    expect_swarm("r29_writer_ignores_existing_segment", P1, "archive_not_replayable", 100),
    expect_swarm("r39_proof_ignores_disk", Invariant::Consensus, "log_diverged", 1000),
];
