//! Each deliberate bug must fail a test that passes without it.

use std::panic::catch_unwind;

use crate::cluster::TestObserver;
use crate::{operation, recovery, storage, sweep};

fn run_sweep() {
    for seed in 0..40 {
        sweep::run_seed(seed);
    }
}

#[test]
fn every_planted_bug_is_found() {
    let cases: [(&str, fn()); 9] = [
        ("r7_appends_batch_twice", operation::a_resent_batch_is_applied_once),
        ("r10_joins_started_round", run_sweep),
        (
            "r13_campaigns_below_floor",
            recovery::a_rolled_back_replica_does_not_campaign_below_its_floor,
        ),
        ("r13_ignores_term_floor", recovery::a_rolled_back_replica_follows_no_deposed_leader),
        ("r13_skips_silent_peer", recovery::a_floor_needs_both_peers),
        ("r13_votes_below_log_floor", recovery::an_empty_replica_votes_for_no_log_below_its_floor),
        ("r14_accepts_foreign_replica", recovery::a_replica_of_another_cluster_is_refused),
        ("raft_log_skips_fsync", recovery::a_power_loss_of_all_replicas_loses_nothing),
        (
            "raft_log_trusts_page_cache",
            storage::a_restart_after_a_failed_sync_builds_on_no_lost_frame,
        ),
    ];
    for (bug, test) in cases {
        TestObserver::install(Some(bug));
        let Err(panic) = catch_unwind(test) else { panic!("{bug} was not found") };
        let message = panic.downcast::<String>().unwrap();
        assert!(message.contains("violation"), "{bug} failed for another reason: {message}");
    }
}
