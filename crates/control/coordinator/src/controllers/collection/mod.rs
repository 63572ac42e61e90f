//! Deleting the objects and records that nothing can refer to.
//!
//! Each collection lists objects, decides from committed state, and deletes only listed keys. So it is
//! harmless if several replicas collect the same owner, or if a DELETE arrives late.

mod loans;
mod queues;
mod records;
mod sessions;
mod status;
mod takeover;
mod templates;

use sandplane_lifecycle::{Refusal, SessionId};
use sandplane_protocol::ApiError;
use sandplane_snapshot::{DeleteError, RestoreError, SnapshotEngine, StallError};

pub(crate) use self::status::{CollectionStatus, GetCollectionProgress, find_lag_problem};
use crate::node::Node;

/// What one collection examines.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Target {
    Session(SessionId),
    Templates,
}

#[derive(Debug, thiserror::Error)]
enum CollectionError {
    #[error(transparent)]
    Store(#[from] StallError),
    #[error(transparent)]
    ReadManifest(#[from] RestoreError),
    #[error(transparent)]
    Commit(#[from] ApiError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Delete(#[from] DeleteError),
}

struct Collector<'a> {
    node: &'a Node,
    engine: &'a SnapshotEngine,
    status: &'a CollectionStatus,
}

/// Collects this replica's share of the changed sessions, and sweeps everything else.
pub(crate) async fn run_collector(node: &Node, engine: &SnapshotEngine) {
    let collector = Collector { node, engine, status: &node.collection };
    futures::join!(
        collector.collect_changed_sessions(),
        collector.take_over_shares(),
        collector.sweep_sessions(),
        collector.sweep_templates(),
        collector.collect_unused_builds(),
        records::remove_deleted_records(node, engine),
        records::sweep_removed_sessions(node, engine),
        crate::catalog_records::retry_name_records(node),
        crate::catalog_records::sweep_catalog_records(node, engine),
    );
}
