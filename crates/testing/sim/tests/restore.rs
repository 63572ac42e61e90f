//! Recovery from a stale backup, after a swarm run's load and faults.

use sandplane_sim::swarm::Plan;
use sandplane_sim::{Coverage, RunOptions};

fn run_seeds(seeds: std::ops::Range<u64>) -> Coverage {
    let mut coverage = Coverage::default();
    for seed in seeds {
        let report = Plan::generate(seed).run_with_restore(&RunOptions::default());
        assert!(report.violations.is_empty(), "seed {seed}: {:?}", report.violations);
        coverage.extend(report.coverage);
    }
    coverage
}

#[test]
fn restore_loses_no_saved_snapshot_and_no_vm() {
    let coverage = run_seeds(0..12);
    for name in
        ["session_after_backup_recovered", "vm_after_backup_adopted", "recovered_session_resumed"]
    {
        assert!(coverage.contains_key(name), "no seed reached {name}");
    }
}

#[test]
fn planted_recovery_bugs_are_found() {
    for (name, rule) in [
        ("r14_restored_session_is_current", "answered_writes_not_saved"),
        ("r14_restore_ignores_old_leases", "unbound_vm_can_run"),
    ] {
        let options = RunOptions { planted_bug: Some(name.to_owned()), ..RunOptions::default() };
        let is_found = |seed| {
            let report = Plan::generate(seed).run_with_restore(&options);
            report.violations.iter().any(|violation| violation.rule == rule)
        };
        assert!((0..50).any(is_found), "no seed finds {name}");
    }
}
