//! Committing what the waits for the archived log depend on (R29), on the leader.

use std::time::Duration;

use sandplane_lifecycle::{ArchiveCommand, ClusterState};

use crate::handle::ClusterHandle;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Confirms the recorded snapshots of each new segment, and commits the leader's setting. It never returns.
pub(crate) async fn run_wait_controller(cluster: &ClusterHandle) {
    let follow_archive = |_| async {
        loop {
            let position = cluster.archive.get_position();
            let Some(command) = cluster.read(|state| find_due_command(cluster, state)) else {
                cluster.archive.wait_for_position_after(position).await;
                continue;
            };
            if !matches!(cluster.propose(command).await, Ok(Ok(_))) {
                cluster.runtime.sleep(RETRY_DELAY).await;
            }
        }
    };
    cluster.run_while_leader(follow_archive).await;
}

fn find_due_command(cluster: &ClusterHandle, state: &ClusterState) -> Option<ArchiveCommand> {
    let (archived_index, awaits_activations) =
        (cluster.archive.get_index(), cluster.config.awaits_activations);
    if state.awaits_activations() != awaits_activations && state.has_version5_rules() {
        return Some(ArchiveCommand::SetActivationWait(awaits_activations));
    }
    (state.get_first_unarchived_save()? <= archived_index)
        .then_some(ArchiveCommand::ConfirmSaves(archived_index))
}
