//! The checks that follow the faults of a round.

use std::fs;
use std::process::ExitStatus;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use sandplane_client::ClientError;
use sandplane_lifecycle::{BASE_SETTLING_TIME, DeadReason, SessionState};
use sandplane_local_cluster::NodeDescription;
use sandplane_protocol::ErrorCode;
use sandplane_protocol::api::ListSessions;
use sandplane_runtime::ObjectStore;
use sandplane_runtime_tokio::S3Store;
use sandplane_vm_process::{find_vm_processes, list_vm_directories};
use sandplane_workload::RecordedSession;
use sandplane_workload::history::GuestRequest;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Failure;
use crate::injector::Injector;
use crate::losses::{describe_session, is_lost};
use crate::settings::{STORE_BANDWIDTH, SWEEP_INTERVAL, TIMEOUTS, VM_SIZE};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A late PUT is found by the sweep after the one that is in progress.
const CLEANUP_TIMEOUT: Duration =
    BASE_SETTLING_TIME.saturating_add(SWEEP_INTERVAL.saturating_mul(2));

/// Repeats `check` until it passes. At `deadline`, its last message is a violation of `rule`.
async fn require_by(
    deadline: Instant,
    rule: &'static str,
    check: impl AsyncFn() -> Result<(), String>,
) -> Result<(), Failure> {
    let mut last_message = "no answer".to_owned();
    let poll = async {
        while let Err(message) = check().await {
            last_message = message;
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout_at(deadline, poll).await.map_err(|_| Failure::from_rule(rule, last_message))
}

/// Waits until every node that runs is ready and every session has settled, for at most the
/// settling bound. Returns the time that this took.
pub(crate) async fn wait_until_settled(
    injector: &Injector,
    sessions: &[RecordedSession],
) -> Result<Duration, Failure> {
    let start_time = Instant::now();
    let pending_bytes = sessions.len() as u64 * (VM_SIZE.memory_bytes + VM_SIZE.disk_bytes);
    let transfer_time = Duration::from_secs_f64(pending_bytes as f64 / STORE_BANDWIDTH.0 as f64);
    let has_lost_host = injector.has_lost_evidence.swap(false, Ordering::Relaxed);
    let deadline = start_time + TIMEOUTS.compute_settling_bound(transfer_time, has_lost_host);

    wait_until_ready(injector, deadline).await?;
    let waits = sessions.iter().map(|session| {
        require_by(deadline, "not_settled", async move || check_settled(injector, session).await)
    });
    try_join_all(waits).await?;
    Ok(start_time.elapsed())
}

async fn wait_until_ready(injector: &Injector, deadline: Instant) -> Result<(), Failure> {
    let lost_id = injector.lost_host.lock().as_ref().map(|host| host.id.clone());
    let description = injector.cluster.get_description();
    for node in description.list_nodes().filter(|node| Some(&node.id) != lost_id.as_ref()) {
        let check = async || match injector.cluster.probe_readiness(node).await {
            true => Ok(()),
            false => Err(format!("node {} is not ready at the settling bound", node.id)),
        };
        require_by(deadline, "node_not_ready", check).await?;
    }
    Ok(())
}

/// A settled session is active with a guest that answers, idle or dead. It is without its VM only
/// if that VM was killed, because every other one is reachable again.
async fn check_settled(injector: &Injector, handle: &RecordedSession) -> Result<(), String> {
    let session = match handle.get().await {
        // The history's checker knows whether its create has succeeded.
        Err(error) if error.code() == Some(ErrorCode::NotFound) => return Ok(()),
        result => result.map_err(|error| error.to_string())?,
    };
    let description = describe_session(&session);
    if let Some(route) = handle.open_bound_route(&session) {
        let answer = handle.send_guest_request(&route, GuestRequest::Status).await;
        answer.map(drop).map_err(|error| format!("{description}, but its guest fails: {error}"))
    } else if !matches!(session.state, SessionState::Idle | SessionState::Dead) {
        Err(format!("{description} at the settling bound"))
    } else if is_lost(&session) && !injector.losses.lock().has_killed_vm(&session.id) {
        Err(format!("{description} at the settling bound, but its VM was not killed"))
    } else {
        Ok(())
    }
}

/// Replaces the lost host, deletes the sessions that `query` lists, and waits until no VM and no
/// object remains. The deletes are not recorded: a dead session would excuse an incomplete audit.
pub(crate) async fn clean_up_round(
    injector: &Injector,
    query: &ListSessions,
) -> Result<(), Failure> {
    if let Some(host) = injector.lost_host.lock().take() {
        injector.start_node(&host.id)?;
    }
    let deadline = Instant::now() + CLEANUP_TIMEOUT;
    wait_until_ready(injector, deadline).await?;
    let delete = async || delete_sessions(injector, query).await.map_err(|it| it.to_string());
    require_by(deadline, "not_deleted", delete).await?;

    let description = injector.cluster.get_description();
    for host in &description.hosts {
        require_by(deadline, "vm_leaked", async || check_vm_leaks(injector, host).await).await?;
    }
    let store = S3Store::new(description.read_s3_config()?).map_err(std::io::Error::other)?;
    require_by(deadline, "object_leaked", async || check_object_leaks(&store).await).await
}

async fn delete_sessions(injector: &Injector, query: &ListSessions) -> Result<(), ClientError> {
    let client = injector.cluster.client();
    let mut sessions = client.list_all_sessions(query).await?;
    sessions.retain(|session| session.dead_reason != Some(DeadReason::Deleted));
    try_join_all(sessions.iter().map(|it| client.delete_session(&it.id, None))).await.map(drop)
}

async fn check_vm_leaks(injector: &Injector, host: &NodeDescription) -> Result<(), String> {
    let id = &host.id;
    let processes = find_vm_processes(&host.data_dir).await.map_err(|error| error.to_string())?;
    if let Some(vm) = processes.first() {
        return Err(format!("{id} still runs VM {}", vm.key));
    }
    if let Some(key) = list_vm_directories(&host.data_dir).map_err(|it| it.to_string())?.first() {
        return Err(format!("{id} still has the files of VM {key}"));
    }
    let hosts = injector.cluster.client().list_hosts().await.map_err(|error| error.to_string())?;
    match hosts.iter().find(|host| host.id.as_str() == id && host.vm_count > 0) {
        Some(host) => Err(format!("{id} has no VM, but its vm_count is {}", host.vm_count)),
        None => Ok(()),
    }
}

/// The only other objects are the marker and the template, so the first page shows any leak.
async fn check_object_leaks(store: &S3Store) -> Result<(), String> {
    let page = store.list("", None).await.map_err(|error| error.to_string())?;
    match page.objects.iter().find(|object| object.key.contains("/sessions/")) {
        Some(object) => Err(format!("{} remains after its session was deleted", object.key)),
        None => Ok(()),
    }
}

pub(crate) fn describe_exit(node: &NodeDescription, status: ExitStatus) -> Failure {
    let message = format!("node {} exited ({status}); see {}", node.id, node.log_file.display());
    Failure::from_rule("node_exited", message)
}

/// Fails if a node has exited by itself or has logged a panic.
pub(crate) fn check_nodes(injector: &Injector) -> Result<(), Failure> {
    let Injector { cluster, signalled_nodes, .. } = injector;
    let exits = cluster.reap_exited_nodes()?;
    if let Some((id, status)) = exits.iter().find(|(id, _)| !signalled_nodes.lock().contains(id)) {
        return Err(describe_exit(&cluster.get_node(id)?, *status));
    }
    for node in cluster.get_description().list_nodes() {
        let log = fs::read(&node.log_file)?;
        if let Some(line) = String::from_utf8_lossy(&log).lines().find(|it| it.contains("panicked"))
        {
            return Err(Failure::from_rule("node_panicked", format!("node {}: {line}", node.id)));
        }
    }
    Ok(())
}
