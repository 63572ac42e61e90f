//! Checks that no request to the VMs of some hosts fails. The monitor checks that none of those
//! VMs is frozen, rebound or destroyed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use sandplane_lifecycle::{Epoch, SessionId};
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::guest::ByteRange;
use sandplane_workload::file::{FaultKind, FaultTarget};
use sandplane_workload::history::{Event, GuestRequest, Operation, Outcome, Step};
use sandplane_workload::{RecordedSession, Recorder};

use super::Scenario;
use super::faults::select_hosts;
use super::measurements::Observations;
use crate::monitor::{Finding, MonitorState, require};
use crate::{Cluster, Invariant};

/// What a watch has checked.
#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    /// The VMs that were still watched at its end.
    pub(super) vm_count: usize,
    pub(super) success_count: u64,
    /// Requests that were refused because they had the token of an earlier epoch.
    pub(super) earlier_epoch_count: u64,
    /// Requests that failed while they were blocked on a missing page.
    pub(super) blocked_count: usize,
}

/// The guest requests and resumes of the undisturbed sessions.
#[derive(Default)]
pub(super) struct Requests {
    is_watched: bool,
    /// The bindings for which a client sent an evict before the watch. It can commit at any time.
    evicted_bindings: BTreeSet<(SessionId, Epoch)>,
    store_outages: Vec<StoreOutage>,
    in_flight: BTreeMap<(SessionId, u64), Expectation>,
    blocked: Vec<BlockedRequest>,
    counts: Counts,
}

/// An interval of simulated time in which some hosts cannot reach the store.
struct StoreOutage {
    hosts: Vec<usize>,
    interval: Range<Duration>,
}

enum Expectation {
    /// The request, which accesses these ranges, must succeed.
    Success(Vec<ByteRange>),
    /// A duplicated resume can rebind a session without its client's knowledge. A request with the
    /// token of an earlier epoch must then be refused.
    Refusal,
}

/// A request that failed because its VM could not load one of its pages.
struct BlockedRequest {
    session: SessionId,
    ranges: Vec<ByteRange>,
    outage_end: Duration,
}

impl Requests {
    pub(super) fn end_watch(&mut self) {
        self.is_watched = false;
    }

    fn check_step(
        &mut self,
        state: &mut MonitorState,
        now: Duration,
        id: &SessionId,
        step: &Step,
    ) -> Result<(), Finding> {
        if !self.is_watched {
            if let Step::Invoke { operation: Operation::Evict { epoch }, .. } = step {
                self.evicted_bindings.insert((id.clone(), *epoch));
            }
            return Ok(());
        }
        let Some(&(_, watched_epoch)) = state.undisturbed.get(id) else { return Ok(()) };
        match step {
            Step::Invoke { request, operation } => {
                let expectation = match operation {
                    // Only a race repeats a create, and it evicts the session next.
                    Operation::Create | Operation::Evict { .. } | Operation::Delete { .. } => {
                        state.undisturbed.remove(id);
                        return Ok(());
                    }
                    Operation::Guest { epoch: Some(epoch), .. } if *epoch < watched_epoch => {
                        Expectation::Refusal
                    }
                    Operation::Guest { request, .. } => Expectation::Success(list_ranges(request)),
                    Operation::Resume { .. } => Expectation::Success(Vec::new()),
                    _ => return Ok(()),
                };
                self.in_flight.insert((id.clone(), *request), expectation);
            }
            Step::Complete { request, outcome } => {
                let has_failed = matches!(outcome, Outcome::Refused(_) | Outcome::Unknown(_));
                match self.in_flight.remove(&(id.clone(), *request)) {
                    Some(Expectation::Refusal) => {
                        require!(
                            matches!(outcome, Outcome::Refused(_)),
                            P3,
                            "earlier_epoch_not_refused",
                            "a request with a token older than epoch {watched_epoch} ended as {outcome:?}"
                        );
                        self.counts.earlier_epoch_count += 1;
                    }
                    Some(Expectation::Success(ranges)) if has_failed => {
                        let outage_end = find_blocking_host(state, id, &ranges)
                            .and_then(|host| self.find_outage_end(host, now))
                            .ok_or_else(|| Finding {
                                invariant: Invariant::Scenario,
                                rule: "request_failed",
                                message: format!("a request to a watched VM ended as {outcome:?}"),
                            })?;
                        self.blocked.push(BlockedRequest {
                            session: id.clone(),
                            ranges,
                            outage_end,
                        });
                    }
                    Some(Expectation::Success(_)) => self.counts.success_count += 1,
                    None => {}
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns when `host` reaches the store again, if it cannot at `now`.
    fn find_outage_end(&self, host: usize, now: Duration) -> Option<Duration> {
        let outages = self.store_outages.iter();
        let current = outages.filter(|it| it.interval.contains(&now) && it.hosts.contains(&host));
        current.map(|outage| outage.interval.end).max()
    }
}

fn list_ranges(request: &GuestRequest) -> Vec<ByteRange> {
    match request {
        GuestRequest::Write(extent) => vec![extent.range],
        GuestRequest::Read(range) => vec![*range],
        GuestRequest::Digest { ranges, .. } => ranges.clone(),
        _ => Vec::new(),
    }
}

/// Returns the host of session `id`, if its VM has an access that is blocked on a page of `ranges`.
fn find_blocking_host(state: &MonitorState, id: &SessionId, ranges: &[ByteRange]) -> Option<usize> {
    let vm = state.sessions.get(id)?.get_activated_vm()?;
    let process = vm.process.as_ref()?;
    let page_bytes = u64::from(process.geometry().page_bytes);
    let is_blocked = process.list_page_faults().iter().any(|fault| {
        ranges.iter().any(|&ByteRange { device, offset, length }| {
            let pages = offset / page_bytes..(offset + length).div_ceil(page_bytes);
            device == fault.device && pages.contains(&fault.page.into())
        })
    });
    is_blocked.then_some(vm.host)
}

/// Returns a listener of the clients' history that updates `requests`.
pub(super) fn create_listener(
    cluster: &Cluster,
    requests: Arc<Mutex<Requests>>,
) -> impl Fn(&Event) + Send + Sync + use<> {
    let (world, monitor) = (cluster.world().clone(), cluster.monitor().clone());
    move |event| {
        let Event::Session { id, step, .. } = event else { return };
        let result = requests.lock().check_step(&mut monitor.state.lock(), world.now(), id, step);
        monitor.report_result(Some(id), result);
    }
}

/// Returns the store outages of the timeline that starts now, except those that never end.
fn list_store_outages(scenario: &Scenario, cluster: &Cluster) -> Vec<StoreOutage> {
    let outages = scenario.list_node_faults().filter_map(|(at, fault)| {
        let hosts = match (fault.target, fault.kind) {
            (FaultTarget::Store, _) => (1..=cluster.config().host_count).collect(),
            (FaultTarget::Host, FaultKind::PartitionStore) => {
                select_hosts(cluster, fault.first_index, fault.count.get())
            }
            _ => return None,
        };
        let start = cluster.world().now() + at;
        Some(StoreOutage { hosts, interval: start..start + fault.duration?.0 })
    });
    outages.collect()
}

/// Watches the scenario's `undisturbed_hosts` during their interval of the timeline that starts now.
pub(super) async fn watch_hosts(
    scenario: &Scenario,
    cluster: &Cluster,
    recorder: &Recorder,
    requests: &Mutex<Requests>,
    observations: &RefCell<Observations>,
) {
    let Some(hosts) = &scenario.settings.undisturbed_hosts else { return };
    let (world, monitor) = (cluster.world(), cluster.monitor());
    requests.lock().store_outages = list_store_outages(scenario, cluster);
    world.sleep(hosts.at.0).await;
    monitor.watch_serving_vms(&select_hosts(cluster, hosts.first_index, hosts.count.get()));
    let evicted_bindings = std::mem::take(&mut requests.lock().evicted_bindings);
    (monitor.state.lock().undisturbed)
        .retain(|id, (_, epoch)| !evicted_bindings.contains(&(id.clone(), *epoch)));
    requests.lock().is_watched = true;
    world.sleep(hosts.duration.0).await;

    let vm_count = std::mem::take(&mut monitor.state.lock().undisturbed).len();
    let Requests { blocked, counts, .. } = std::mem::take(&mut *requests.lock());
    let counts = Counts { vm_count, blocked_count: blocked.len(), ..counts };
    observations.borrow_mut().undisturbed_counts = Some(counts);
    let check = |request| check_answer_after_outage(scenario, cluster, recorder, request);
    join_all(blocked.into_iter().map(check)).await;
}

/// Requires a digest of the ranges of `request` once its outage has ended. The history checker
/// verifies that digest.
async fn check_answer_after_outage(
    scenario: &Scenario,
    cluster: &Cluster,
    recorder: &Recorder,
    request: BlockedRequest,
) {
    let BlockedRequest { session: id, ranges, outage_end } = request;
    cluster.world().sleep(outage_end.saturating_sub(cluster.world().now())).await;
    let client = scenario.create_client(cluster);
    let session = RecordedSession::new(recorder, &cluster.client_runtime(), &client, id.clone());
    let read_ranges = async {
        let resumed = session.resume(&ResumeSession::default()).await?;
        let route = session.open_bound_route(&resumed).expect("a resume returns a binding");
        let digest = GuestRequest::Digest { nonce: "after-outage".into(), ranges };
        session.send_guest_request(&route, digest).await
    };
    if let Err(error) = read_ranges.await {
        let message =
            format!("the pages of a blocked request cannot be read after the outage: {error}");
        cluster.report_violation(Invariant::Scenario, "request_still_fails", Some(&id), message);
    }
}

#[cfg(test)]
mod tests;
