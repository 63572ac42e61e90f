//! The leader's own reads of the snapshots whose verification is requested.

pub(crate) mod confirmation;
pub(crate) mod named_snapshots;
mod queue;
mod rechecks;
mod repair;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;
use sandplane_lifecycle::{
    CatalogCommand, ClusterId, ClusterState, Command, Integrity, IntegrityCommand, LogIndex,
    RecoveryCommand, SessionId, SnapshotId, SnapshotRef, Template, truncate_message,
};
use sandplane_protocol::ApiError;
use sandplane_runtime::ObjectStore;
use sandplane_snapshot::{EngineConfig, RestoreError, SnapshotEngine};
use tokio::sync::Mutex;

use self::confirmation::{PeerReader, delegate_read, is_intact_on_peer, is_restorable};
use self::queue::VerificationQueue;
use self::repair::{read_session_with_repairs, read_with_repairs};
use crate::gate::RecoveryGate;
use crate::handle::ClusterHandle;

/// A verification whose reads fail for this long gives up its slot, and is repeated later.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits of all first attempts together, and of all retries, so that they leave the leader's link to heartbeats.
const MAX_STORE_REQUESTS: u32 = 4;
const READ_BUFFER_BYTES: u32 = 128 << 20;
/// Minimum time between two reads of one session's snapshot.
const MIN_VERIFICATION_INTERVAL: Duration = Duration::from_millis(500);
/// Maximum delay before a template that a host has reported is read.
const TEMPLATE_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Delay between two reads of a template whose damage is confirmed.
const TEMPLATE_RECHECK_INTERVAL: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A peer's reply does not name the object.
const DELEGATED_DAMAGE: &str =
    "a replica found an object missing or damaged; run `sandplane fleet verify`";

#[derive(Debug, thiserror::Error)]
enum VerificationError {
    #[error(
        "this replica's object store may not be the cluster's, and no peer has read the snapshot"
    )]
    NoReader,
    #[error(transparent)]
    Read(#[from] RestoreError),
    #[error(transparent)]
    Commit(#[from] ApiError),
}

pub(crate) struct Verifier<'a> {
    cluster: &'a ClusterHandle,
    gate: &'a dyn RecoveryGate,
    pub(crate) engine: SnapshotEngine,
    /// Outlasts longer outages, so that a long verification which has failed before can finish.
    pub(crate) retry_engine: SnapshotEngine,
    /// The applied log index at the start of each template's latest read that found no damage.
    /// That read serves every request up to the index.
    intact_templates: Mutex<BTreeMap<SnapshotRef, LogIndex>>,
}

impl<'a> Verifier<'a> {
    pub(crate) fn new(
        cluster: &'a ClusterHandle,
        gate: &'a dyn RecoveryGate,
        peer_reader: &PeerReader,
        store: Arc<dyn ObjectStore>,
        cluster_id: ClusterId,
    ) -> Self {
        let config = EngineConfig {
            max_requests: MAX_STORE_REQUESTS,
            restore_buffer_bytes: READ_BUFFER_BYTES,
            ..EngineConfig::default()
        };
        let retry_engine = SnapshotEngine::new(
            cluster.runtime.clone(),
            store.clone(),
            cluster_id.clone(),
            config.clone(),
        );
        let config = EngineConfig { stall_timeout: STALL_TIMEOUT, ..config };
        let engine = SnapshotEngine::new(cluster.runtime.clone(), store, cluster_id, config);
        let engine = peer_reader.engine.get_or_init(|| engine).clone();
        Self { cluster, gate, engine, retry_engine, intact_templates: Mutex::default() }
    }

    fn is_leading(&self) -> bool {
        self.cluster.is_leader() && self.cluster.is_ready()
    }

    /// Runs the pending verifications while this replica leads. They are part of the replicated
    /// state, so one that fails or loses its leader is run again.
    pub(crate) async fn verify_pending_snapshots(&self) {
        let (cluster, runtime) = (self.cluster, &self.cluster.runtime);
        let verify = async |(id, is_retry): (SessionId, bool)| {
            let result = self.verify_session(&id, is_retry).await;
            if let Err(error) = &result {
                tracing::warn!(session = %id, %error, "cannot verify the saved snapshot");
            }
            runtime.sleep(MIN_VERIFICATION_INTERVAL).await;
            (id, result.is_err())
        };
        let (mut queue, mut verifications) =
            (VerificationQueue::default(), FuturesUnordered::new());
        loop {
            if self.is_leading() {
                let ids = cluster
                    .read(|state| queue.start_verifications(state.list_pending_verifications()));
                verifications
                    .extend(ids.into_iter().map(|id| verify((id.clone(), queue.has_failed(&id)))));
            }
            match runtime.timeout(POLL_INTERVAL, verifications.next()).await {
                Ok(Some((id, has_failed))) => queue.finish_verification(id, has_failed),
                Ok(None) => runtime.sleep(POLL_INTERVAL).await,
                Err(_) => {}
            }
        }
    }

    /// Reads the templates that are reported as damaged, and confirms or clears each report.
    pub(crate) async fn verify_reported_templates(&self) {
        let runtime = &self.cluster.runtime;
        let mut recheck_time = runtime.now();
        loop {
            runtime.sleep(TEMPLATE_POLL_INTERVAL).await;
            if self.cluster.replica.leader_term().is_none() {
                continue;
            }
            let is_recheck_due = recheck_time <= runtime.now();
            let reports: Vec<_> = self.cluster.read(|state| {
                let reports = state.list_damaged_templates();
                reports
                    .filter(|(_, damage)| is_recheck_due || !damage.is_confirmed)
                    .map(|(template, damage)| (template.clone(), damage.report_index))
                    .collect()
            });
            if reports.is_empty() || !self.gate.has_cluster_store().await {
                continue;
            }
            for (template, report_index) in reports {
                if self.read_template(&self.retry_engine, &template, report_index).await.is_ok() {
                    // After a failure the report is still there in the next round.
                    let command = Command::Catalog(CatalogCommand::ClearTemplateDamage(
                        template.name,
                        report_index,
                    ));
                    self.cluster.propose(command).await.ok();
                }
            }
            if is_recheck_due {
                recheck_time = runtime.now() + TEMPLATE_RECHECK_INTERVAL;
            }
        }
    }

    async fn verify_session(
        &self,
        id: &SessionId,
        is_retry: bool,
    ) -> Result<(), VerificationError> {
        let engine = if is_retry { &self.retry_engine } else { &self.engine };
        let request = self.cluster.read(|state| {
            let session = state.get_session(id)?;
            let template = session.spec().template.clone();
            let saved = session.saved()?.clone();
            // Failed reads alone give no verdict, unless another node has found damage already, or the
            // verdict only keeps a VM that is unsavable or about to be given up.
            let may_reject_unreadable = session.has_unsavable_report()
                || session.is_rollback_waiting()
                || matches!(saved.integrity, Integrity::Incomplete | Integrity::Corrupt);
            Some((session.pending_verification()?, saved, template, may_reject_unreadable))
        });
        let Some((examined_index, saved, template, may_reject_unreadable)) = request else {
            return Ok(());
        };
        if !self.gate.has_cluster_store().await {
            let result = delegate_read(self.cluster, &saved.snapshot).await;
            let is_intact = result.ok_or(VerificationError::NoReader)?;
            let damage = (!is_intact).then(|| DELEGATED_DAMAGE.to_owned());
            return self.record_verdict(id, saved.id, examined_index, damage).await;
        }
        let template = template.as_deref();
        let result = if saved.snapshot.manifest.is_truncated() {
            match engine.reread_manifest(&saved.snapshot).await {
                // The verification stays pending, and continues with the completed record.
                Ok((manifest, rollback_hint)) => {
                    if let Some(hint) = rollback_hint {
                        let command = Command::Recovery(RecoveryCommand::ApplyHint(hint));
                        self.cluster.propose(command).await?.ok();
                    }
                    let command = Command::Recovery(RecoveryCommand::RecordManifest(
                        id.clone(),
                        Box::new(manifest),
                    ));
                    return Ok(self.cluster.propose(command).await.map(drop)?);
                }
                Err(error) => Err(error),
            }
        } else if is_retry && may_reject_unreadable {
            let read =
                || self.confirm_read(&saved.snapshot, engine.verify_readable(&saved.snapshot));
            let result =
                read_session_with_repairs((self.cluster, engine), id, &saved.snapshot, read).await;
            if let Some(template) = template {
                // This only reports a damaged template. `result` covers the pages that the snapshot needs.
                self.read_template(&self.engine, template, examined_index).await.ok();
            }
            result
        } else {
            self.read_snapshot(engine, id, &saved.snapshot, template, examined_index).await
        };
        let damage = match (is_restorable(&result), result) {
            (_, Ok(())) => None,
            (Some(_), Err(error)) => Some(truncate_message(error.to_string())),
            (None, Err(error)) => return Err(error.into()),
        };
        self.record_verdict(id, saved.id, examined_index, damage).await
    }

    async fn record_verdict(
        &self,
        id: &SessionId,
        snapshot: SnapshotId,
        examined_index: LogIndex,
        damage: Option<String>,
    ) -> Result<(), VerificationError> {
        let command = Command::Integrity(IntegrityCommand::RecordVerification {
            session: id.clone(),
            snapshot,
            examined_index,
            damage: damage.clone(),
        });
        // A refusal means that the snapshot was replaced, so its objects may have been collected.
        if let (Ok(_), Some(damage)) = (self.cluster.propose(command).await?, damage) {
            tracing::error!(session = %id, damage, "the saved snapshot is corrupt");
        }
        Ok(())
    }

    /// Checks everything that a restore of `snapshot` needs.
    async fn read_snapshot(
        &self,
        engine: &SnapshotEngine,
        id: &SessionId,
        snapshot: &SnapshotRef,
        template: Option<&Template>,
        request_index: LogIndex,
    ) -> Result<(), RestoreError> {
        let read_whole_objects = async {
            engine.verify_objects(snapshot).await?;
            let Some(template) = template else { return Ok(()) };
            self.read_template(engine, template, request_index).await
        };
        let result = read_whole_objects.await;
        if is_restorable(&result) != Some(false) {
            return result;
        }
        // The damage may be confined to pages that the snapshot does not use, or to this node's reads.
        read_session_with_repairs((self.cluster, engine), id, snapshot, || {
            self.confirm_read(snapshot, engine.verify(snapshot))
        })
        .await
    }

    /// Returns the result of `own_read`, unless a peer reads `snapshot` intact.
    async fn confirm_read(
        &self,
        snapshot: &SnapshotRef,
        own_read: impl Future<Output = Result<(), RestoreError>>,
    ) -> Result<(), RestoreError> {
        let (own_read, peer_read) =
            (pin!(own_read), pin!(is_intact_on_peer(self.cluster, snapshot)));
        match select(own_read, peer_read).await {
            Either::Left((result, peer_read)) if is_restorable(&result) == Some(false) => {
                if peer_read.await {
                    Ok(())
                } else {
                    result
                }
            }
            Either::Left((result, _)) => result,
            Either::Right((true, _)) => Ok(()),
            Either::Right((false, own_read)) => own_read.await,
        }
    }

    /// Checks every byte of `template`, and reports damage that is not reported yet.
    async fn read_template(
        &self,
        engine: &SnapshotEngine,
        template: &Template,
        request_index: LogIndex,
    ) -> Result<(), RestoreError> {
        let mut intact_templates = self.intact_templates.lock().await;
        if intact_templates.get(&template.snapshot).is_some_and(|&index| index >= request_index) {
            return Ok(());
        }
        let applied_index = self.cluster.replica.get_status().applied_index;
        let (name, upload_id) = template.get_upload();
        let is_root = |state: &ClusterState| !state.is_upload_abandoned(name, upload_id);
        let result =
            read_with_repairs(self.cluster, is_root, || engine.verify_objects(&template.snapshot))
                .await;
        let is_reported = self.cluster.read(|state| state.is_template_damaged(&template.name));
        match result {
            Ok(_) => _ = intact_templates.insert(template.snapshot.clone(), applied_index),
            Err(RestoreError::Corrupt(_)) if !is_reported => {
                // The next verification repeats a report that fails.
                self.cluster
                    .propose(CatalogCommand::ReportTemplateDamage(template.name.clone()))
                    .await
                    .ok();
            }
            Err(_) => {}
        }
        result.map(drop)
    }
}
