//! R41 in a region: a suspension stays in its cell, and only a cell with a confirmed bucket ends it.

use sandplane_lifecycle::{ClusterState, TimelineId};

use crate::catalog::{add_key, hash_key, set_quota};
use crate::fixture::{Cluster, Fixture, SECOND, run_test};

async fn add_region_key(fixture: &Fixture) {
    fixture.add_cell(1).await.unwrap();
    let (_, router) = fixture.start_router("router", 0);
    set_quota(&router, "north", 1).await.unwrap();
    add_key(&router, "north", 0).await.unwrap();
}

/// Imports a new backup of `cluster` without a host. Returns the timeline that a move after the backup would open.
async fn import_backup(cluster: &Cluster) -> TimelineId {
    let timeline = TimelineId::replace(cluster.read_state(ClusterState::store_id), 1);
    cluster.recover_replicas(Some(cluster.client.export_backup().await.unwrap())).await;
    assert!(cluster.read_state(ClusterState::get_unconfirmed_store_id).is_some());
    timeline
}

/// Returns whether each cell has the key as a valid one.
fn list_validities(fixture: &Fixture) -> [bool; 2] {
    let has_key = |state: &ClusterState| state.get_key(&hash_key(0)).is_some();
    [0, 1].map(|index| fixture.clusters[index].read_state(has_key))
}

#[test]
fn abandonment_after_a_synchronization_removes_no_key_from_another_cell() {
    run_test(2, async |fixture| {
        add_region_key(fixture).await;
        let first = &fixture.clusters[0];
        let timeline = import_backup(first).await;
        fixture.synchronize().await.unwrap();
        first.abandon_timeline(timeline).await;
        assert_eq!(list_validities(fixture), [false, true]);
        first.start_host().await;
        fixture.synchronize().await.unwrap();
        assert_eq!(list_validities(fixture), [true, true]);
    });
}

#[test]
fn cell_whose_bucket_is_unconfirmed_confirms_no_key() {
    for (suspended_index, other_index) in [(0, 1), (1, 0)] {
        run_test(2, async |fixture| {
            add_region_key(fixture).await;
            let [suspended, other] = [suspended_index, other_index].map(|it| &fixture.clusters[it]);
            import_backup(other).await;
            suspended.abandon_timeline(import_backup(suspended).await).await;
            suspended.start_host().await;
            fixture.synchronize().await.unwrap_err();
            fixture.world.sleep(30 * SECOND).await;
            assert!(!list_validities(fixture)[suspended_index]);
            other.start_host().await;
            fixture.synchronize().await.unwrap();
            assert_eq!(list_validities(fixture), [true, true]);
        });
    }
}
