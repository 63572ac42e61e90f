//! Repeated recoveries from stale backups, under a swarm run's load and faults.

#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

use std::ops::{ControlFlow, Range};
use std::thread;
use std::time::Duration;

use sandplane_lifecycle::SessionState;
use sandplane_protocol::api::CreateSession;
use sandplane_sim::swarm::Plan;
use sandplane_sim::{ClusterConfig, ClusterSimulation, RunOptions, RunReport, run_sweep};
use sandplane_throttle::StoreProfile;

type RunPlan = fn(&Plan, &RunOptions) -> RunReport;

const REPLAY: RunPlan = Plan::run_with_restore;
const IMPORT: RunPlan = Plan::run_with_import;
const MIN_SEED_COUNT: u64 = 60;
const MAX_SEED_COUNT: u64 = 300;

fn sweep_seeds<T>(
    run_plan: RunPlan,
    seeds: Range<u64>,
    planted_bug: Option<&str>,
    examine: impl FnMut(RunReport) -> ControlFlow<T>,
) -> Option<T> {
    let options =
        RunOptions { planted_bug: planted_bug.map(str::to_owned), ..RunOptions::default() };
    let run_seed = |seed| run_plan(&Plan::generate(seed), &options);
    run_sweep(seeds, thread::available_parallelism().unwrap(), run_seed, examine).break_value()
}

/// Checks [`MIN_SEED_COUNT`] seeds, and further ones until each coverage point is reached.
fn check_sweep(run_plan: RunPlan, expected_coverage: &[&str]) {
    let common_coverage = [
        "recovered_session_resumed",
        "recovery_under_faults",
        "rollback_accepted_early",
        "vm_after_backup_adopted",
    ];
    let mut missing_names = [&common_coverage, expected_coverage].concat();
    sweep_seeds(run_plan, 0..MAX_SEED_COUNT, None, |report| {
        assert!(report.violations.is_empty(), "seed {}: {:?}", report.seed, report.violations);
        missing_names.retain(|name| !report.coverage.contains_key(*name));
        if missing_names.is_empty() && report.seed + 1 >= MIN_SEED_COUNT {
            println!("the sweep ends at seed {}", report.seed);
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    });
    assert!(missing_names.is_empty(), "no seed reached {missing_names:?}");
}

#[test]
fn restore_loses_no_saved_snapshot_and_no_vm() {
    check_sweep(REPLAY, &["recovery_is_exact", "recovery_lacks_witness", "vm_started_in_tail"]);
}

#[test]
fn import_loses_no_saved_snapshot_and_no_vm() {
    check_sweep(
        IMPORT,
        &[
            "delete_after_backup_recovered",
            "fork_after_backup_recovered",
            "fork_snapshot_recovered",
            "import_lacks_fork",
            "named_snapshot_after_backup_recovered",
            "session_after_backup_recovered",
        ],
    );
}

#[test]
fn planted_recovery_bugs_are_found() {
    for (run_plan, name, rule, seed_bound) in [
        (IMPORT, "r1_restore_repeats_counters", "epoch_reissued", 400),
        (IMPORT, "r12_drained_without_inventory", "drained_with_unsaved_vm", 700),
        (IMPORT, "r14_restore_ignores_lineage", "session_parameters_lost", 50),
        (IMPORT, "r14_restore_ignores_tombstones", "deleted_session_revived", 60),
        (IMPORT, "r16_collects_newest_capture", "newest_capture_deleted", 400),
        (IMPORT, "r14_restored_session_is_current", "answered_writes_not_saved", 50),
        (IMPORT, "r14_restore_ignores_old_leases", "unbound_vm_can_run", 50),
        (IMPORT, "r35_import_forgets_lenders", "shared_object_deleted", 60),
        (REPLAY, "r29_recovery_skips_fence", "fenced_writer_archived", 200),
        (REPLAY, "r29_trimmed_key_counts_as_archived", "fenced_writer_archived", 1200),
    ] {
        let find_catch =
            |report: RunReport| match report.violations.iter().any(|it| it.rule == rule) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            };
        assert!(
            sweep_seeds(run_plan, 0..seed_bound, Some(name), find_catch).is_some(),
            "no seed finds {name}"
        );
    }
}

#[test]
fn failed_store_requests_restart_no_step_of_the_recovery() {
    const SESSION_COUNT: usize = 20;
    let options = RunOptions { records_timeline: true, ..RunOptions::default() };
    for (seed, is_imported) in (0..5).flat_map(|seed| [(seed, false), (seed, true)]) {
        let simulation = ClusterSimulation::new(seed, ClusterConfig::default(), &options).unwrap();
        let report = simulation.run(async |cluster| {
            cluster.wait_until_ready(Duration::from_secs(10)).await;
            cluster.create_client_engine().await;
            let client = cluster.create_client(cluster.client_runtime());
            let backup = client.export_backup().await.unwrap();
            for index in 0..SESSION_COUNT {
                let id = format!("s{index}").parse().unwrap();
                let (memory_bytes, disk_bytes) = (Some(4096), Some(4096));
                let request = CreateSession { memory_bytes, disk_bytes, ..CreateSession::new(id) };
                let session = client.create_session(&request).await.unwrap();
                client.checkpoint_session(&session.id, session.epoch).await.unwrap();
            }
            let profile = StoreProfile { error_probability: 0.3, ..StoreProfile::default() };
            cluster.store().model().set_profile(profile).unwrap();
            let expected_state = if is_imported {
                cluster.import_backup(backup);
                SessionState::Idle
            } else {
                cluster.restore_backup(backup);
                SessionState::Active
            };
            let check_progress = || {
                let (phase, session_count) = cluster.read_committed_state(|state| {
                    (state.recovery_phase(), state.count_sessions(expected_state))
                });
                (phase.is_none() && session_count == SESSION_COUNT).then_some(()).ok_or(phase)
            };
            let deadline = cluster.world().now() + Duration::from_secs(600);
            cluster.wait_until(deadline, check_progress).await.unwrap();
        });
        assert_eq!(report.violations, []);
        let mut entries = report.timeline.iter().map(ToString::to_string);
        assert_eq!(entries.find(|entry| entry.contains("recovery step failed")), None);
    }
}
