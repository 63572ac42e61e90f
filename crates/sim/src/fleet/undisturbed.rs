//! Checks that no request to the VMs of some hosts fails. The monitor checks that none of those
//! VMs is frozen, rebound or destroyed.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use sandplane_lifecycle::{Epoch, SessionId};
use sandplane_workload::history::{Event, Operation, Outcome, Step};

use super::Scenario;
use super::faults::select_hosts;
use super::measurements::Observations;
use crate::{Cluster, Invariant};

/// The guest requests and resumes of the undisturbed sessions.
#[derive(Default)]
pub(super) struct Requests {
    is_watched: bool,
    /// The bindings for which a client sent an evict before the watch. It can commit at any time.
    evicted_bindings: BTreeSet<(SessionId, Epoch)>,
    in_flight: BTreeSet<(SessionId, u64)>,
    success_count: u64,
}

impl Requests {
    /// Ends the watch, and returns the number of requests that succeeded.
    pub(super) fn end_watch(&mut self) -> u64 {
        self.is_watched = false;
        self.success_count
    }
}

/// Returns a listener of the clients' history that updates `requests`.
pub(super) fn create_listener(
    cluster: &Cluster,
    requests: Arc<Mutex<Requests>>,
) -> impl Fn(&Event) + Send + Sync + use<> {
    let monitor = cluster.monitor().clone();
    move |event| {
        let requests = &mut *requests.lock();
        let Event::Session { id, step, .. } = event else { return };
        if !requests.is_watched {
            if let Step::Invoke { operation: Operation::Evict { epoch }, .. } = step {
                requests.evicted_bindings.insert((id.clone(), *epoch));
            }
            return;
        }
        match step {
            // Only a race repeats a create, and it evicts the session next.
            Step::Invoke {
                operation: Operation::Create | Operation::Evict { .. } | Operation::Delete { .. },
                ..
            } => {
                monitor.state.lock().undisturbed.remove(id);
            }
            // A duplicated resume can rebind a session without its client's knowledge. A request
            // with the token of an earlier epoch is not for the watched VM, and must be refused.
            Step::Invoke { operation: Operation::Guest { epoch: Some(epoch), .. }, .. }
                if monitor.state.lock().undisturbed.get(id).is_some_and(|(_, it)| epoch < it) => {}
            Step::Invoke {
                request,
                operation: Operation::Guest { .. } | Operation::Resume { .. },
            } if monitor.state.lock().undisturbed.contains_key(id) => {
                requests.in_flight.insert((id.clone(), *request));
            }
            Step::Complete { request, outcome }
                if requests.in_flight.remove(&(id.clone(), *request))
                    && monitor.state.lock().undisturbed.contains_key(id) =>
            {
                if matches!(outcome, Outcome::Refused(_) | Outcome::Unknown(_)) {
                    let message = format!("a request to a VM that must serve ended as {outcome:?}");
                    monitor.report_violation(
                        Invariant::Scenario,
                        "request_failed",
                        Some(id),
                        message,
                    );
                } else {
                    requests.success_count += 1;
                }
            }
            _ => {}
        }
    }
}

/// Watches the scenario's `undisturbed_hosts` during their interval of the timeline that starts now.
pub(super) async fn watch_hosts(
    scenario: &Scenario,
    cluster: &Cluster,
    requests: &Mutex<Requests>,
    observations: &RefCell<Observations>,
) {
    let Some(hosts) = &scenario.settings.undisturbed_hosts else { return };
    let (world, monitor) = (cluster.world(), cluster.monitor());
    world.sleep(hosts.at.0).await;
    monitor.watch_serving_vms(&select_hosts(cluster, hosts.first_index, hosts.count.get()));
    let evicted_bindings = std::mem::take(&mut requests.lock().evicted_bindings);
    (monitor.state.lock().undisturbed)
        .retain(|id, (_, epoch)| !evicted_bindings.contains(&(id.clone(), *epoch)));
    requests.lock().is_watched = true;
    world.sleep(hosts.duration.0).await;

    let vm_count = std::mem::take(&mut monitor.state.lock().undisturbed).len();
    let request_count = requests.lock().end_watch();
    observations.borrow_mut().undisturbed_counts = Some((vm_count, request_count));
}
