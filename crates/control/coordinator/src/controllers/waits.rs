//! Committing what the waits for the archived log depend on (R29).

use std::time::Duration;

use sandplane_lifecycle::{ArchiveCommand, ClusterState};
use sandplane_testpoint::is_bug_planted;

use crate::handle::ClusterHandle;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// One command records all confirmations of this time. It also keeps that command's segment out of the way of a
/// client's next request.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(200);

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
    futures::join!(cluster.run_while_leader(follow_archive), record_confirmations(cluster));
}

/// Commits the archived position after this replica has confirmed a request. Only the store and the replicas' memory
/// have it otherwise, and a backup from after a loss of both would accept a bucket that lacks the request.
async fn record_confirmations(cluster: &ClusterHandle) {
    loop {
        let Some(index) = cluster.confirmed_indexes.take_all().await.pop_last() else { continue };
        let is_unrecorded = |state: &ClusterState| {
            state.get_confirmed_archive_index() < index
                && state.get_seal_index().is_none()
                && state.recovery_phase().is_none()
        };
        cluster.runtime.sleep(CONFIRMATION_DELAY).await;
        if cluster.read(is_unrecorded) && !is_bug_planted("r29_backup_omits_archive_position") {
            let command = ArchiveCommand::ConfirmSaves(cluster.archive.get_index());
            if cluster.propose(command).await.is_err() {
                cluster.confirmed_indexes.insert(index);
            }
        }
    }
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
