//! Tells a session whose upload waits for a saturated store from one that is stuck.
//!
//! Later uploads extend the settling bound, so that alone never fails while they keep coming. Here
//! each session has a clock, which stops only while its upload demonstrably advances. Every
//! condition for that is limited by a count that does not depend on later work.

use std::time::Duration;

use sandplane_lifecycle::{SessionId, VmId};
use sandplane_vm::{Device, Geometry};

use crate::monitor::{MonitorState, VmTruth};
use crate::{Cluster, Node};

/// A host gives one pack in this many to the upload that has waited longest (`docs/uploads.md`).
const PACKS_PER_ROTATION: u64 = 16;
/// Urgent uploads keep this many times `max_requests` packs in flight.
const URGENT_WINDOW_FACTOR: u64 = 4;
/// An upload's manifest, its working set's packs, and the packs that it does not fill.
const EXTRA_OBJECTS_PER_UPLOAD: u64 = 8;

/// The progress of one unsettled session.
#[derive(Default)]
pub(super) struct Progress {
    /// The time in which its upload has not advanced.
    pub(super) stalled_time: Duration,
    /// Its VM and that VM's `stored_count` at the last poll.
    last_stored: Option<(VmId, u64)>,
    /// The objects that it has stored since the first poll.
    stored_count: u64,
    /// Its host's `ended_count` when it last stored an object or had no upload.
    turn_start_count: u64,
}

impl Progress {
    /// Adds `interval` to `stalled_time`, unless the upload of session `id` is advancing.
    pub(super) fn record_poll(&mut self, cluster: &Cluster, id: &SessionId, interval: Duration) {
        let state = cluster.monitor().state.lock();
        let vm = state.sessions.get(id).and_then(|truth| truth.get_activated_vm());
        if !vm.is_some_and(|vm| self.observe_upload(cluster, &state, vm)) {
            self.stalled_time += interval;
        }
    }

    /// Returns whether `vm` has a PUT in flight, or waits for its turn behind those of its host.
    fn observe_upload(&mut self, cluster: &Cluster, state: &MonitorState, vm: &VmTruth) -> bool {
        let Some(process) = &vm.process else { return false };
        let host_puts = state.host_puts.get(&vm.host).copied().unwrap_or_default();
        let has_upload = process.get_open_capture().is_some();
        let new_count = (self.last_stored.replace((vm.key.vm, vm.stored_count)))
            .filter(|&(id, _)| id == vm.key.vm)
            .map(|(_, previous_count)| vm.stored_count - previous_count);
        self.stored_count += new_count.unwrap_or(0);
        if new_count != Some(0) || !has_upload {
            self.turn_start_count = host_puts.ended_count;
        }
        has_upload
            && host_puts.in_flight_count > 0
            && cluster.store().is_reachable(cluster.get_machine(Node::Host(vm.host)))
            && self.stored_count <= compute_max_object_count(cluster, process.geometry())
            && (vm.put_count > 0
                || is_within_turn(cluster, vm.host, host_puts.ended_count - self.turn_start_count))
    }
}

/// Returns how many objects the upload in flight, the pre-copy rounds and the final upload can have.
fn compute_max_object_count(cluster: &Cluster, geometry: Geometry) -> u64 {
    let config = cluster.config();
    let byte_count: u64 = Device::ALL.into_iter().map(|it| geometry.device_bytes(it)).sum();
    let pack_count = byte_count.div_ceil(config.engine.pack_bytes.into());
    (pack_count + EXTRA_OBJECTS_PER_UPLOAD) * u64::from(config.checkpoints.precopy_rounds + 2)
}

/// Returns whether an upload can have waited while `put_count` PUTs of `host` ended. Each VM there
/// can be ahead of it for one rotation, and ends with a manifest at most once for each pack.
fn is_within_turn(cluster: &Cluster, host: usize, put_count: u64) -> bool {
    let in_flight_count = URGENT_WINDOW_FACTOR * u64::from(cluster.config().engine.max_requests);
    let count_vms = || cluster.get_vms(host).get_vms().len() as u64;
    put_count <= in_flight_count
        || put_count <= 2 * (in_flight_count + PACKS_PER_ROTATION * count_vms())
}
