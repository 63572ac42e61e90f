//! The swarm scenario passes, replays and shrinks.

use std::num::NonZeroUsize;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use sandplane_lifecycle::CheckpointPolicy;
use sandplane_sim::swarm::Plan;
use sandplane_sim::{Fault, FaultKind, Node, RunOptions, RunReport, run_sweep, shrink_faults};
use sandplane_throttle::Latency;
use sandplane_vm_sim::DiskLoss;

#[test]
fn short_sweep_passes_and_matches_single_runs() {
    let run_seed = |seed| Plan::generate(seed).run(&RunOptions::default());
    let mut reports = Vec::new();
    let outcome = run_sweep::<()>(0..24, NonZeroUsize::new(4).unwrap(), run_seed, |report| {
        reports.push(report);
        ControlFlow::Continue(())
    });
    assert!(outcome.is_continue());
    assert!(reports.iter().map(|report| report.seed).eq(0..24));
    for report in &reports {
        assert_eq!(report.violations, [], "seed {}", report.seed);
        assert!(report.settling_seconds.is_some() || Plan::generate(report.seed).has_recoveries);
    }
    for name in ["client_answers_verified", "objects_collected", "rollback_completed"] {
        assert!(reports.iter().any(|report| report.coverage.contains_key(name)), "{name}");
    }
    assert_ne!(reports[22].trace_hash, reports[23].trace_hash);
    assert_eq!(run_seed(23), reports[23]);
}

/// The VMs of `swarm` are smaller than the default `rewrite_part_bytes`.
#[test]
#[ignore = "runs hundreds of seeds"]
fn seeds_with_damage_pass_with_rewrites_in_parts() {
    let has_damage = |plan: &Plan| {
        let mut kinds = plan.faults.iter().map(|fault| &fault.kind);
        kinds.any(|kind| matches!(kind, FaultKind::DamagedObjects(..) | FaultKind::DamagedReads(_)))
    };
    let plans: Vec<_> = (0..).map(Plan::generate).filter(has_damage).take(600).collect();
    let run_plan = |index| {
        let mut plan = plans[index as usize].clone();
        plan.cluster.engine.rewrite_part_bytes = plan.cluster.page_bytes << (index % 3);
        RunReport { seed: index, ..plan.run(&RunOptions::default()) }
    };
    let (mut split_count, mut failure_count) = (0, 0);
    let thread_count = NonZeroUsize::new(4).unwrap();
    let outcome = run_sweep::<()>(0..plans.len() as u64, thread_count, run_plan, |report| {
        split_count += usize::from(report.coverage.contains_key("rewrite_split"));
        if let Some(violation) = report.violations.first() {
            failure_count += 1;
            println!(
                "seed {} at index {}: {violation}",
                plans[report.seed as usize].seed, report.seed
            );
        }
        ControlFlow::Continue(())
    });
    println!("{split_count} of {} seeds split a rewrite", plans.len());
    assert!(outcome.is_continue() && failure_count == 0 && split_count > 0);
}

#[test]
fn timeline_covers_every_kind_of_node_and_does_not_change_the_run() {
    let plan = Plan::generate(1);
    let recorded = plan.run(&RunOptions { records_timeline: true, ..RunOptions::default() });
    assert_eq!(recorded.trace_hash, plan.run(&RunOptions::default()).trace_hash);
    for source in ["replica-", "host-", "store", "clients"] {
        let mut entries = recorded.timeline.iter().filter(|entry| entry.session.is_some());
        assert!(entries.any(|entry| entry.source.starts_with(source)), "{source}");
    }
}

#[test]
fn shrinking_keeps_only_the_faults_that_the_failure_needs() {
    let create_fault = |seconds| Fault {
        start: Duration::from_secs(seconds),
        trigger: None,
        duration: Duration::ZERO,
        kind: FaultKind::StoreOutage,
    };
    let faults: Vec<_> = (0..20).map(create_fault).collect();
    let needed = [3, 4, 17].map(create_fault);
    assert_eq!(shrink_faults(&faults, |kept| needed.iter().all(|it| kept.contains(it))), needed);
    assert_eq!(shrink_faults(&faults, |_| true), []);
}

#[test]
fn stalled_syncs_end_with_the_fault_phase() {
    let mut plan = Plan::generate(1);
    let stall_syncs = |number| Fault {
        start: Duration::ZERO,
        trigger: None,
        duration: 10 * plan.duration,
        kind: FaultKind::StalledSync(Node::Replica(number)),
    };
    plan.faults = (1..=3).map(stall_syncs).collect();
    assert_eq!(plan.run(&RunOptions::default()).violations, []);
}

#[test]
fn cluster_that_is_lost_before_its_first_segment_recovers() {
    let mut plan = Plan::generate(9);
    let kind = FaultKind::StorePartition((1..=3).map(Node::Replica).collect());
    plan.faults =
        vec![Fault { start: Duration::ZERO, trigger: None, duration: plan.duration, kind }];
    plan.load.template = None;
    // The partition then begins between the binding of the store and the first segment.
    plan.cluster.store.profile.put_latency = Latency::Constant(Duration::from_millis(300));
    let report = plan.run(&RunOptions { records_timeline: true, ..RunOptions::default() });
    assert_eq!(report.violations, []);
    assert!(report.timeline.iter().any(|entry| entry.text.contains("StartImport")));
}

/// Returns the plan of `seed` with a partition of host 1 from the replicas that lasts several times `max_unsaved_age`,
/// and ends with a power loss in two of three seeds. Odd seeds keep their other faults.
fn create_partition_plan(seed: u64) -> Plan {
    let (mut plan, second) = (Plan::generate(seed), Duration::from_secs(1));
    let timeouts = &mut plan.cluster.timeouts;
    (timeouts.lease_duration, timeouts.host_lost_timeout) = (15 * second, 18 * second);
    plan.cluster.checkpoints =
        CheckpointPolicy { max_unsaved_age: 3 * second, ..CheckpointPolicy::DEFAULT };
    plan.faults.retain(|_| !seed.is_multiple_of(2));
    let (node, destinations) = (Node::Host(1), Vec::from_iter((1..=3).map(Node::Replica)));
    let partition = FaultKind::Partition { sources: vec![node], destinations, is_one_way: false };
    let power_loss =
        FaultKind::Crash { node, is_power_loss: true, disk: None, vm_loss: DiskLoss::Nothing };
    let create_fault = |start, kind| Fault { start, trigger: None, duration: 18 * second, kind };
    plan.faults.push(create_fault(20 * second, partition));
    plan.faults.extend((!seed.is_multiple_of(3)).then(|| create_fault(32 * second, power_loss)));
    plan.faults.sort_by_key(|fault| fault.start);
    plan
}

fn check_partition_plans(seeds: Range<u64>) {
    let run_seed = |seed| create_partition_plan(seed).run(&RunOptions::default());
    let (mut failures, mut recording_seed_count) = (Vec::new(), 0);
    _ = run_sweep::<()>(seeds, NonZeroUsize::new(4).expect("4 is not 0"), run_seed, |report| {
        failures.extend(report.violations.first().map(|it| format!("seed {}: {it}", report.seed)));
        recording_seed_count +=
            u64::from(report.coverage.contains_key("unreported_snapshot_recorded"));
        ControlFlow::Continue(())
    });
    println!("{recording_seed_count} seeds have recorded an unreported snapshot");
    assert!(failures.is_empty() && recording_seed_count > 0, "{}", failures.join("\n"));
}

#[test]
fn host_that_is_cut_off_keeps_saving_and_rollbacks_use_its_snapshots() {
    check_partition_plans(0..16);
    for (bug, rule) in [
        ("r23_saves_wait_for_coordinators", "cut_off_host_stopped_saving"),
        ("r23_rollback_ignores_unreported", "unreported_snapshot_ignored"),
    ] {
        let options = RunOptions { planted_bug: Some(bug.to_owned()), ..RunOptions::default() };
        let catching_seed = (0..200).find(|&seed| {
            create_partition_plan(seed).run(&options).violations.iter().any(|it| it.rule == rule)
        });
        println!("{bug}: seed {catching_seed:?}");
        assert!(catching_seed.is_some(), "{bug} does not cause {rule}");
    }
}

#[test]
#[ignore = "runs hundreds of seeds"]
fn host_that_is_cut_off_breaks_no_rule_in_many_seeds() {
    check_partition_plans(0..600);
}

/// An expected failure (journal/bugs/monitor-requires-expiry-with-slow-clock.md). Any change of simulated code
/// changes what the seed does.
#[test]
#[should_panic(expected = "session_not_expired")]
fn seed_with_a_slow_leader_and_a_lost_replica_passes() {
    assert_eq!(Plan::generate(8_201_995).run(&RunOptions::default()).violations, []);
}

/// An expected failure (journal/bugs/removal-record-has-two-contents.md). Any change of simulated code changes
/// what the seed does.
#[test]
#[should_panic(expected = "object_overwritten")]
fn seed_that_repeats_a_revocation_in_a_new_bucket_passes() {
    assert_eq!(Plan::generate(8_204_777).run(&RunOptions::default()).violations, []);
}
