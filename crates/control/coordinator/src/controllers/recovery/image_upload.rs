//! Passing a replayed state to all replicas through the log.
//!
//! The replicated state holds one upload, which any first chunk replaces. So a replica starts one only
//! while no other advances, and repeats a failed commit instead of the whole upload.

use std::time::Duration;

use futures::StreamExt;
use sandplane_archive::Replay;
use sandplane_consensus::MAX_COMMAND_BYTES;
use sandplane_lifecycle::{ClusterState, Refusal, ReplayStep};

use super::replay::ReplayError;
use super::{POLL_INTERVAL, commit_step};
use crate::node::Node;
use crate::state_machine::ArchivedState;

const MIN_CHUNK_BYTES: usize = 64 << 10;
const MAX_CHUNK_BYTES: usize = MAX_COMMAND_BYTES - 1024;
/// Chunks grow while a commit takes less than this, or less than twice as long as the fastest.
const TARGET_COMMIT_DURATION: Duration = Duration::from_millis(250);
/// Another replica's upload is replaced after this long without a new chunk.
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A proposal that has failed can still be in transit, so it is repeated only after this delay.
const REPEAT_DELAY: Duration = Duration::from_secs(2);

pub(super) struct ImageUploader<'a> {
    node: &'a Node,
    /// It doubles whenever this replica's upload is replaced, so one of several slow replicas finishes.
    stall_timeout: Duration,
    /// The id and chunk count of an upload that has stopped.
    stalled_upload: Option<(u64, u64)>,
}

impl<'a> ImageUploader<'a> {
    pub(super) fn new(node: &'a Node) -> Self {
        Self { node, stall_timeout: INITIAL_STALL_TIMEOUT, stalled_upload: None }
    }

    /// Waits until no upload advances.
    pub(super) async fn wait_for_other_upload(&mut self) {
        let node = self.node;
        while let upload @ Some(_) = node.read(ClusterState::get_image_upload)
            && upload != self.stalled_upload
        {
            let timeout = self.stall_timeout * node.replica.get_slowdown_factor();
            if !self.wait_for_change(upload, timeout).await {
                self.stalled_upload = upload;
            }
        }
    }

    /// Returns whether the state's upload differs from `upload` within `timeout`.
    async fn wait_for_change(&self, upload: Option<(u64, u64)>, timeout: Duration) -> bool {
        let change = async {
            while self.node.read(ClusterState::get_image_upload) == upload {
                self.node.runtime.sleep(POLL_INTERVAL).await;
            }
        };
        self.node.runtime.timeout(timeout, change).await.is_ok()
    }

    /// Replaces the replicated state with that of `replay`.
    pub(super) async fn install_image(
        &mut self,
        Replay { state, end }: Replay<ArchivedState>,
    ) -> Result<(), ReplayError> {
        let node = self.node;
        node.read_linearizable(|_| ()).await?;
        self.wait_for_other_upload().await;
        // Another replica can have installed the same state meanwhile.
        let is_installed = || {
            node.read(ClusterState::get_replayed_position)
                .is_some_and(|it| it.index >= end.position.index)
        };
        if is_installed() {
            return Ok(());
        }
        let (upload_id, mut chunk_index) = (node.runtime.random_u64(), 0);
        let (mut blocks, mut buffer) = (node.replica.encode_state(state).fuse(), Vec::new());
        let (mut chunk_bytes, mut min_duration) = (MIN_CHUNK_BYTES, Duration::MAX);
        loop {
            while buffer.len() < chunk_bytes
                && let Some(block) = blocks.next().await
            {
                buffer.extend_from_slice(&block);
            }
            if buffer.is_empty() {
                break;
            }
            let data = buffer.drain(..chunk_bytes.min(buffer.len())).as_slice().into();
            let (step, start_time) =
                (ReplayStep::AppendImage { upload_id, chunk_index, data }, node.runtime.now());
            chunk_index += 1;
            let expected = Some((upload_id, chunk_index));
            self.commit_until_applied(step, || {
                node.read(ClusterState::get_image_upload) == expected
            })
            .await?;
            let duration = node.runtime.now() - start_time;
            min_duration = min_duration.min(duration);
            chunk_bytes = adjust_chunk_bytes(chunk_bytes, duration, min_duration);
        }
        self.commit_until_applied(ReplayStep::InstallImage(upload_id, end.position), is_installed)
            .await
    }

    /// Repeats `step` until `is_applied`, unless the upload is replaced.
    async fn commit_until_applied(
        &mut self,
        step: ReplayStep,
        is_applied: impl Fn() -> bool,
    ) -> Result<(), ReplayError> {
        let upload = self.node.read(ClusterState::get_image_upload);
        loop {
            let result = commit_step(self.node, step.clone()).await;
            let mut is_pending = false;
            if let Err(ReplayError::Commit(error)) = &result {
                tracing::warn!(%error, "cannot commit a chunk of the recovered state; retrying");
                is_pending = !self.wait_for_change(upload, REPEAT_DELAY).await;
            }
            if is_applied() {
                return Ok(());
            }
            if !is_pending {
                self.stall_timeout = (2 * self.stall_timeout).min(64 * INITIAL_STALL_TIMEOUT);
                return result.and(Err(Refusal::StaleObservation.into()));
            }
        }
    }
}

/// Returns the length of the next chunk, after one of `chunk_bytes` has taken `duration`. A distant
/// peer needs long chunks, and a narrow link short ones, which delay no heartbeat.
fn adjust_chunk_bytes(chunk_bytes: usize, duration: Duration, min_duration: Duration) -> usize {
    let target_duration = TARGET_COMMIT_DURATION.max(2 * min_duration);
    if duration < target_duration {
        (2 * chunk_bytes).min(MAX_CHUNK_BYTES)
    } else if duration > 2 * target_duration {
        (chunk_bytes / 2).max(MIN_CHUNK_BYTES)
    } else {
        chunk_bytes
    }
}
