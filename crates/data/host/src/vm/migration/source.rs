//! Answering the destination of a VM's migration.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::{SinkExt, StreamExt};
use http::header::{CONTENT_TYPE, HeaderValue};
use roaring::RoaringBitmap;
use sandplane_lifecycle::{Handover, HostView, Observation, SnapshotId, VmId, VmMachine};
use sandplane_protocol::migration::PAGES_CONTENT_TYPE;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Response;
use sandplane_vm::{Capture, Device, Vm};

use super::{
    CHECKSUM_HEADER, MigrationRequest, Round, Step, create_error, encode_round,
    wait_for_coordinator,
};
use crate::MAX_MIGRATION_READ_BYTES;
use crate::host::{Host, VmSlot};

/// A request waits this long for the VM, and is then answered with no round.
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);
/// A request for the last round waits this long for a coordinator, and is then answered with no round.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_OPEN_REQUESTS: usize = 16;

type Exchange = (MigrationRequest, oneshot::Sender<Result<Bytes, ApiError>>);

/// The destination that a VM's task serves, and the queue of its requests. Only that task holds the
/// capture, so the end of the migration releases it at once.
#[derive(Clone)]
pub(crate) struct RequestQueue {
    destination: VmId,
    /// Closed once the task has stopped the transfer.
    sender: mpsc::Sender<Exchange>,
    /// The number of the latest round. It outlasts an interruption, so no number names two captures.
    latest_number: Arc<AtomicU32>,
}

struct CapturedRound {
    number: u32,
    round: Round,
    capture: Arc<dyn Capture>,
}

struct Source {
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    vm: Arc<dyn Vm>,
    destination: VmId,
    saved_id: Option<SnapshotId>,
    latest_number: Arc<AtomicU32>,
    /// `None` until the first capture since the start or the latest interruption.
    latest_round: tokio::sync::Mutex<Option<CapturedRound>>,
}

/// Passes `request` to the task of its VM.
pub(crate) async fn answer_request(
    host: &Host,
    request: MigrationRequest,
) -> Result<Response, ApiError> {
    let access = &request.access;
    access.check_token(&host.config.host_tokens, &host.identity.cluster)?;
    let (key, destination) = ((access.session.clone(), access.vms.source), access.vms.destination);
    let slot =
        host.state.lock().vms.get(&key).cloned().ok_or_else(|| create_error("the VM is gone"))?;
    // The destination can get its assignment first.
    let is_read = matches!(request.step, Step::Read(..));
    let find_queue = || {
        let queue = slot.migration_requests.lock().clone()?;
        (queue.destination == destination && (is_read || !queue.sender.is_closed()))
            .then_some(queue)
    };
    let queue = host.runtime.timeout(READINESS_TIMEOUT, slot.wait_for_value(find_queue)).await;
    let data = match queue {
        Ok(mut queue) => {
            let (sender, reply) = oneshot::channel();
            queue.sender.send((request, sender)).await.ok();
            let is_interrupted = || {
                host.with_machine(&slot, |machine, view| {
                    view.has_version6_rules && machine.get_migration_destination().is_some()
                })
            };
            match reply.await {
                Ok(result) => result?,
                Err(_) if !is_read => encode_round(None),
                Err(_) if is_interrupted() => Bytes::new(),
                Err(_) => return Err(create_error("the migration has ended")),
            }
        }
        Err(_) if !is_read => encode_round(None),
        Err(_) => return Err(create_error("the VM is not migrating to that destination")),
    };
    let checksum = crc32fast::hash(&data);
    let mut response = Response::new(data.into());
    response.headers_mut().insert(CHECKSUM_HEADER, checksum.into());
    if is_read {
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(PAGES_CONTENT_TYPE));
    }
    Ok(response)
}

/// Performs [`Action::ServeMigration`](sandplane_lifecycle::Action::ServeMigration). It never completes.
pub(crate) fn serve_migration(
    host: Arc<Host>,
    slot: Arc<VmSlot>,
    vm: Arc<dyn Vm>,
    destination: VmId,
    saved_id: Option<SnapshotId>,
) -> impl Future<Output = Observation> {
    let (sender, requests) = mpsc::channel(MAX_OPEN_REQUESTS);
    let previous = slot.migration_requests.lock().take().filter(|it| it.destination == destination);
    let latest_number = previous.map(|queue| queue.latest_number).unwrap_or_default();
    *slot.migration_requests.lock() =
        Some(RequestQueue { destination, sender, latest_number: latest_number.clone() });
    let latest_round = Default::default();
    let source = Source { host, slot, vm, destination, saved_id, latest_number, latest_round };
    async move {
        let answer = async |(request, reply): Exchange| {
            let result = match request.step {
                Step::Capture { is_last } => {
                    source.capture_round(request.round_number, is_last).await
                }
                Step::Read(device, pages) => {
                    source.read_pages(request.round_number, device, &pages).await
                }
            };
            reply.send(result).ok();
        };
        requests.for_each_concurrent(MAX_OPEN_REQUESTS, answer).await;
        std::future::pending().await
    }
}

impl Source {
    async fn wait_for_machine<T>(
        &self,
        check: impl Fn(&mut VmMachine, &HostView) -> Option<T>,
    ) -> Option<T> {
        let wait = self.slot.wait_for_value(|| self.host.with_machine(&self.slot, &check));
        self.host.runtime.timeout(READINESS_TIMEOUT, wait).await.ok()
    }

    fn record_progress(&self) {
        self.slot
            .machine
            .lock()
            .record_migration_progress(self.destination, self.host.runtime.now());
        self.slot.task_signal.notify_one();
    }

    async fn capture_round(&self, number: u32, is_last: bool) -> Result<Bytes, ApiError> {
        let (slot, destination) = (&self.slot, self.destination);
        let mut latest_round = self.latest_round.lock().await;
        let latest_number = self.latest_number.load(Ordering::Relaxed);
        if number == latest_number {
            // The reply to an interrupted round was lost. The next round includes its pages.
            let round = latest_round.as_ref().map(|latest| latest.round.clone());
            return Ok(encode_round(Some(&round.unwrap_or_default())));
        }
        if number != latest_number + 1 {
            return Err(create_round_error(number, latest_number));
        }
        let is_verified = |machine: &mut VmMachine, _: &HostView| {
            machine.is_migration_base_verified().then_some(())
        };
        if self.wait_for_machine(is_verified).await.is_none() {
            return Ok(encode_round(None));
        }
        let mut handover = None;
        if is_last {
            let is_closed = slot.machine.lock().is_closed_for_migration();
            let contact =
                self.host.runtime.timeout(COORDINATOR_TIMEOUT, wait_for_coordinator(&self.host));
            if !is_closed && contact.await.is_err() {
                return Ok(encode_round(None));
            }
            self.host
                .with_machine(slot, |machine, view| machine.close_for_migration(destination, view));
            slot.task_signal.notify_one();
            handover = self
                .wait_for_machine(|machine, view| machine.get_handover(destination, view))
                .await;
            if handover.is_none() {
                return Ok(encode_round(None));
            }
        }
        // A read-back from a copy of the bucket says nothing about the pages that the destination will read.
        if !self.host.has_cluster_store().await {
            return Err(ErrorCode::InvalidState
                .with_message("the source host cannot confirm that it uses the cluster's store"));
        }
        let create_id = |number| SnapshotId::for_migration_round(slot.key.vm, number);
        let parent = latest_round.as_ref().map(|latest| create_id(latest.number)).or(self.saved_id);
        let capture =
            self.vm.capture(create_id(number), parent, false).await.map_err(create_error)?;
        let info = capture.info();
        if !info.is_incremental {
            return Err(ErrorCode::InvalidState
                .with_message("the VM cannot tell which pages differ from the saved snapshot"));
        }
        let device_state = if is_last { info.device_state.clone() } else { Bytes::new() };
        let record = is_last.then(|| Handover {
            source_host: self.host.identity.host.clone(),
            last_capture: self
                .host
                .with_machine(slot, |machine, view| machine.get_last_upload_id(view)),
        });
        let round = Round { pages: info.pages.clone(), handover, device_state, record };
        self.record_progress();
        self.latest_number.store(number, Ordering::Relaxed);
        Ok(encode_round(Some(&latest_round.insert(CapturedRound { number, round, capture }).round)))
    }

    async fn read_pages(
        &self,
        number: u32,
        device: Device,
        pages: &RoaringBitmap,
    ) -> Result<Bytes, ApiError> {
        let length = pages.len() * u64::from(self.vm.geometry().page_bytes);
        if length > MAX_MIGRATION_READ_BYTES.into() {
            return Err(ErrorCode::TooLarge.with_message(format_args!(
                "pages has {length} bytes, and the limit is {MAX_MIGRATION_READ_BYTES}"
            )));
        }
        let capture = match &*self.latest_round.lock().await {
            Some(latest) if latest.number == number => latest.capture.clone(),
            None => return Ok(Bytes::new()),
            Some(latest) => return Err(create_round_error(number, latest.number)),
        };
        let data = capture.read_pages(device, pages).await.map_err(create_error)?;
        self.record_progress();
        Ok(data)
    }
}

fn create_round_error(number: u32, latest_number: u32) -> ApiError {
    ErrorCode::InvalidState.with_message(format_args!(
        "round_number is {number}, but the latest round is {latest_number}"
    ))
}
