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

/// A host gives one pack in this many to the upload that has waited longest (`docs/storage.md#upload`).
const PACKS_PER_ROTATION: u64 = 16;
/// Urgent uploads keep this many times `max_requests` packs in flight.
const URGENT_WINDOW_FACTOR: u64 = 4;
/// An upload's manifest, its working set's packs, and the packs that it does not fill.
const EXTRA_OBJECTS_PER_UPLOAD: u64 = 8;
/// On average. An upload that needs more PUTs than this is repeating them, not advancing.
const MAX_PUTS_PER_OBJECT: u64 = 2;

/// The progress of one unsettled session.
#[derive(Default)]
pub(super) struct Progress {
    /// The time in which its upload has not advanced.
    pub(super) stalled_time: Duration,
    /// Its VM and that VM's `ended_put_count` at the last poll.
    last_ended: Option<(VmId, u64)>,
    /// Its PUTs that have succeeded or failed since the first poll.
    ended_put_count: u64,
    /// Its host's `ended_count` when one of its PUTs last ended, or it had no upload.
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
        let new_count = (self.last_ended.replace((vm.key.vm, vm.ended_put_count)))
            .filter(|&(id, _)| id == vm.key.vm)
            .map(|(_, previous_count)| vm.ended_put_count - previous_count);
        self.ended_put_count += new_count.unwrap_or(0);
        if new_count != Some(0) || !has_upload {
            self.turn_start_count = host_puts.ended_count;
        }
        has_upload
            && host_puts.in_flight_count > 0
            && cluster.store().is_reachable(cluster.get_machine(Node::Host(vm.host)))
            && self.ended_put_count
                <= MAX_PUTS_PER_OBJECT * compute_max_object_count(cluster, process.geometry())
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

#[cfg(test)]
mod tests {
    use rand::RngExt;
    use sandplane_protocol::api::CreateSession;
    use sandplane_throttle::Latency;

    use super::*;
    use crate::{ClusterConfig, ClusterSimulation, RunOptions};

    #[test]
    fn upload_whose_slow_puts_all_fail_stalls() {
        const SECOND: Duration = Duration::from_secs(1);
        let mut config = ClusterConfig { host_count: 1, ..ClusterConfig::default() };
        config.store.profile.put_latency = Latency::Constant(20 * SECOND);
        let simulation = ClusterSimulation::new(0, config, &RunOptions::default()).unwrap();
        let report = simulation.run(async |cluster| {
            cluster.wait_until_ready(300 * SECOND).await;
            let (client, id) =
                (cluster.create_client(cluster.client_runtime()), "s".parse().unwrap());
            let size = Some(1 << 16);
            let request =
                CreateSession { memory_bytes: size, disk_bytes: size, ..CreateSession::new(id) };
            let session = client.create_session(&request).await.unwrap();
            let data = cluster.world().create_rng("data").random_iter::<u8>().take(1 << 16);
            client.open_guest(&session.id).write(Device::Memory, 0, data.collect()).await.unwrap();
            cluster.store().set_writes_denied(cluster.get_machine(Node::Host(1)), true);
            client.evict_session(&session.id, session.epoch).await.unwrap();

            let mut progress = Progress::default();
            let mut measure_stalled_time = async |seconds: u32| {
                let initial_time = progress.stalled_time;
                for _ in 0..seconds {
                    cluster.world().sleep(SECOND).await;
                    progress.record_poll(cluster, &session.id, SECOND);
                }
                progress.stalled_time - initial_time
            };
            assert!(measure_stalled_time(100).await < 50 * SECOND);
            measure_stalled_time(2000).await;
            assert_eq!(measure_stalled_time(100).await, 100 * SECOND);
        });
        assert_eq!(report.violations, []);
    }
}
