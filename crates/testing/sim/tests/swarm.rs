//! The swarm scenario passes, replays and shrinks.

use std::num::NonZeroUsize;
use std::ops::ControlFlow;
use std::time::Duration;

use sandplane_sim::swarm::Plan;
use sandplane_sim::{Fault, FaultKind, Node, RunOptions, run_sweep, shrink_faults};
use sandplane_throttle::Latency;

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
