//! Charging the reads between hosts to the links that those also use for the store.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use http::header::CONTENT_TYPE;
use parking_lot::Mutex;
use sandplane_protocol::migration::{MIGRATION_PATH, PAGES_CONTENT_TYPE};
use sandplane_protocol::peer::{PEER_READ_PATH, PeerRead};
use sandplane_protocol::rpc::decode_message;
use sandplane_runtime::{Body, Request, Response, Runtime, Transport, TransportError};
use sandplane_runtime_sim::{Machine, Process, SimStore};

/// Returns the bytes that a range of the object with this key stands for. A migration's pages have the
/// key [`MIGRATION_PATH`].
type PeerCostModel = Box<dyn Fn(&str, Range<usize>) -> u64 + Send>;

/// The links between the hosts of one cluster.
#[derive(Clone)]
pub(crate) struct PeerLinks {
    store: SimStore,
    hosts: Arc<[Machine]>,
    cost_model: Arc<Mutex<PeerCostModel>>,
}

struct HostTransport {
    links: PeerLinks,
    process: Process,
}

async fn collect_body(body: Body) -> Result<Bytes, TransportError> {
    let result = axum::body::to_bytes(body, usize::MAX).await;
    result.map_err(|error| TransportError::Interrupted(error.to_string()))
}

#[async_trait]
impl Transport for HostTransport {
    async fn send(&self, request: Request) -> Result<Response, TransportError> {
        let number =
            request.uri().host().and_then(|name| name.strip_prefix("host-")?.parse::<usize>().ok());
        let is_migration = request.uri().path() == MIGRATION_PATH;
        let Some(number) =
            number.filter(|_| is_migration || request.uri().path() == PEER_READ_PATH)
        else {
            return self.process.send(request).await;
        };
        let (head, body) = request.into_parts();
        let body = collect_body(body).await?;
        let read: Option<PeerRead> =
            (!is_migration).then(|| decode_message(&body).expect("the agent has encoded it"));
        let (head, body) =
            self.process.send(Request::from_parts(head, body.into())).await?.into_parts();
        let data = collect_body(body).await?;
        if head.status.is_success() && !data.is_empty() {
            let byte_count = match read {
                Some(PeerRead { key, range, .. }) => {
                    (self.links.cost_model.lock())(&key, range.start as usize..range.end as usize)
                }
                None if head
                    .headers
                    .get(CONTENT_TYPE)
                    .is_some_and(|it| it == PAGES_CONTENT_TYPE) =>
                {
                    (self.links.cost_model.lock())(MIGRATION_PATH, 0..data.len())
                }
                None => data.len() as u64,
            };
            self.links
                .store
                .transfer_between(&self.links.hosts[number - 1], self.process.machine(), byte_count)
                .await;
        }
        // The copy ends the sender's reservation, as the end of a real transfer does.
        Ok(Response::from_parts(head, Bytes::copy_from_slice(&data).into()))
    }
}

impl PeerLinks {
    /// `hosts` are in the order of their numbers.
    pub(crate) fn new(store: SimStore, hosts: &[Machine]) -> Self {
        let cost_model: PeerCostModel = Box::new(|_, range| range.len() as u64);
        Self { store, hosts: hosts.into(), cost_model: Arc::new(Mutex::new(cost_model)) }
    }

    /// Replaces the default cost of a read, its own length, for runs with scaled-down data.
    pub(crate) fn set_cost_model(
        &self,
        model: impl Fn(&str, Range<usize>) -> u64 + Send + 'static,
    ) {
        *self.cost_model.lock() = Box::new(model);
    }

    /// Returns the runtime of the agent `process`.
    pub(crate) fn create_host_runtime(&self, process: &Process) -> Runtime {
        let transport = HostTransport { links: self.clone(), process: process.clone() };
        Runtime::new(Arc::new(process.clone()), Arc::new(transport))
    }
}
