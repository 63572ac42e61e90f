//! A writer of a lost cluster that was only paused, and continues during or after the recovery.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use sandplane_archive::{Archive, ArchiveEnd, NewSegment, SegmentContents};
use sandplane_lifecycle::{ClusterState, RecoveryPhase, TimelineId};
use sandplane_runtime::Task;
use sandplane_testpoint::record_coverage;

use super::settings::Draw;
use crate::{Cluster, Invariant};

const MAX_SEGMENT_COUNT: usize = 40;

/// Starts a writer at the archive's current end. Its segments have no commands.
pub(super) async fn spawn_former_writer(
    cluster: &Cluster,
    rng: &mut ChaCha8Rng,
) -> Option<Task<()>> {
    let id = cluster.read_committed_state(|state| state.id().cloned())?;
    let archive = Archive::new(cluster.operator_runtime(), Arc::new(cluster.store().clone()), &id);
    let end = archive.find_end().await.ok()?.filter(|end| !end.is_sealed() && !end.is_opening())?;
    let (pause, interval) = (rng.draw_millis(100..=100_000), rng.draw_millis(1..=500));
    let is_paused = rng.random_bool(0.7);
    let writer = cluster.clone();
    Some(cluster.operator_runtime().spawn(async move {
        writer.world().sleep(if is_paused { pause } else { Duration::ZERO }).await;
        append_until_fenced(&writer, &archive, end, interval).await;
    }))
}

async fn append_until_fenced(
    cluster: &Cluster,
    archive: &Archive,
    mut end: ArchiveEnd,
    interval: Duration,
) {
    let timeline = end.position.timeline;
    for _ in 0..MAX_SEGMENT_COUNT {
        let is_fenced = cluster.read_committed_state(|state| has_fenced(state, timeline));
        // The successor can be a segment that the lost cluster stored before the fence.
        let successor = archive.find_successor(&end).await.ok().flatten();
        let segment = NewSegment {
            timeline,
            contents: SegmentContents::Commands(Vec::new(), None),
            last_command_id: end.get_last_command_id(),
            is_sealed: false,
        };
        match archive.append(Some(&end), segment).await {
            Ok(stored) if stored.position.timeline == timeline => end = stored,
            _ => return record_coverage("former_writer_fenced"),
        }
        if is_fenced && successor != Some(end) {
            let message =
                format!("a replaced cluster has archived the segment at {:?}", end.position);
            return cluster.report_violation(
                Invariant::P1,
                "fenced_writer_archived",
                None,
                message,
            );
        }
        if end.is_sealed() {
            return;
        }
        cluster.world().sleep(interval).await;
    }
}

fn has_fenced(state: &ClusterState, timeline: TimelineId) -> bool {
    state.store_id() > Some(timeline)
        && !matches!(state.recovery_phase(), Some(RecoveryPhase::Loading | RecoveryPhase::Fencing))
}
