//! Telling a recovery what the host knows of the entries that the archive may lack.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use sandplane_lifecycle::{HostId, LogStatus, TimelineId};
use sandplane_protocol::node::{GetHostEvidence, HostEvidence};
use sandplane_protocol::rpc::Message;
use sandplane_protocol::{ApiError, ErrorCode};
use sandplane_runtime::Disk;

use super::log_position::find_cluster_position;
use crate::host::Host;

const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// What the agent can consult, before and after its registration.
#[derive(Clone)]
pub(crate) struct EvidenceSources {
    pub(crate) host_id: HostId,
    pub(crate) registered: Arc<OnceLock<Arc<Host>>>,
    pub(crate) data_disk: Arc<dyn Disk>,
}

pub(crate) async fn get_host_evidence(
    State(sources): State<EvidenceSources>,
    Message(request): Message<GetHostEvidence>,
) -> Result<Message<HostEvidence>, ApiError> {
    if request.host != sources.host_id {
        return Err(ErrorCode::StaleEpoch.with_message("the message is for another host"));
    }
    let Some(host) =
        sources.registered.get().filter(|host| host.identity.cluster == request.cluster)
    else {
        // A process that is not the registered agent is no witness, with or without its position.
        let position = find_cluster_position(&*sources.data_disk, &request.cluster).await;
        // An unreadable position could have shown that the replicas' bucket is an outdated copy.
        let position = position.map_err(|error| ErrorCode::Unavailable.with_message(error))?;
        return Ok(Message(HostEvidence { position, vms: None }));
    };
    let evidence = collect_evidence(host, request.timeline);
    // A disk that cannot store the timeline must not block the recovery.
    host.runtime.timeout(WRITE_TIMEOUT, wait_until_stored(host, request.timeline)).await.ok();
    Ok(Message(evidence))
}

/// Adopts `timeline` under the same lock, so that no assignment can outdate the result.
fn collect_evidence(host: &Host, timeline: Option<TimelineId>) -> HostEvidence {
    let mut state = host.state.lock();
    let position = host.get_log_position(&state);
    state.is_log_replaced |= timeline > state.log.timeline;
    host.record_log_status(&mut state, &LogStatus { timeline, ..LogStatus::default() });
    let view = host.create_view(&state);
    let vms = state.vms.values().filter_map(|slot| slot.machine.lock().get_evidence(&view));
    HostEvidence { position: Some(position), vms: Some(vms.collect()) }
}

async fn wait_until_stored(host: &Host, timeline: Option<TimelineId>) {
    loop {
        let write = host.position_signal.notified();
        if host.state.lock().stored_timeline >= timeline {
            return;
        }
        write.await;
    }
}
