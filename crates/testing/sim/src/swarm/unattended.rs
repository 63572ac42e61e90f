//! The phase that checks that a guest's work is measured and saved without any request, and within
//! `max_unsaved_age` with requests (rule R23).

use std::error::Error;
use std::time::Duration;

use sandplane_client::ClientError;
use sandplane_lifecycle::{SessionId, SessionState, SnapshotId, VmId};
use sandplane_protocol::api::ResumeSession;
use sandplane_protocol::guest::BackgroundWrites;
use sandplane_protocol::json::read_body;
use sandplane_runtime::{Body, Request};
use sandplane_testpoint::record_coverage;

use super::Plan;
use crate::cluster::create_token;
use crate::monitor::{Contents, Finding, require};
use crate::{Cluster, Node, compute_settling_bound};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The resolution of the time of a write.
const WRITE_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Longer than the rest of any run.
const IDLE_TIMEOUT_SECONDS: u64 = 3600;
const MIN_BOUND_SECONDS: u64 = 4;
const PAGE_WRITES_PER_MINUTE: u64 = 120;
const UNSAVED_AGE_METRIC: &str = "sandplane_host_unsaved_age_seconds ";
/// One measurement counts twice, and can wait for one other operation.
const OPERATIONS_PER_MEASUREMENT: u32 = 3;

/// A VM that serves its session.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ServingVm {
    id: VmId,
    host: usize,
    saved_id: SnapshotId,
    has_unsaved_writes: bool,
}

impl Plan {
    /// Lets one guest write in the background, and watches it until its host saves that work.
    pub(super) async fn watch_unattended_guest(&self, cluster: &Cluster) {
        let id = cluster.read_committed_state(|state| {
            let mut records = state.list_sessions(Some(SessionState::Active), None, None);
            records.next().map(|record| record.id().clone())
        });
        let Some(id) = id.filter(|_| self.load.background_bytes > 0) else { return };
        // A late request of the load can evict or delete the session at any time.
        if self.start_background_writes(cluster, &id).await.is_ok() {
            let mut age_result = Ok(());
            let result = self.check_unsaved_writes(cluster, &id, &mut age_result).await;
            cluster.monitor().report_result(Some(&id), age_result);
            cluster.monitor().report_result(Some(&id), result);
            if let Ok(result) = self.watch_guest_in_use(cluster, &id).await {
                cluster.monitor().report_result(Some(&id), result);
            }
        }
    }

    /// Gives the session a `max_unsaved_age`, and sends requests until its host saves the guest's work.
    async fn watch_guest_in_use(
        &self,
        cluster: &Cluster,
        id: &SessionId,
    ) -> Result<Result<(), Finding>, ClientError> {
        let (world, config) = (cluster.world(), &self.cluster);
        let capture_delay = 2
            * OPERATIONS_PER_MEASUREMENT
            * (*config.vm_latencies.control.end() + config.max_task_delay);
        let seconds = MIN_BOUND_SECONDS + (8 * capture_delay).as_secs();
        let (max_age, (min_rate, _)) =
            (Duration::from_secs(seconds), config.get_clock_rate_range());
        let client = cluster.create_client(cluster.operator_runtime());
        let (guest, epoch) =
            (client.open_guest(id), client.set_max_unsaved_age(id, Some(seconds)).await?.epoch);
        guest.get_status().await?;
        let requested_at = world.now();
        client.checkpoint_session(id, epoch).await?;
        // After a slow upload, the host delays the next one.
        let is_store_fast = world.now() - requested_at < max_age / 4;
        let Some(vm) = inspect_vm(cluster, id).filter(|_| is_store_fast) else { return Ok(Ok(())) };
        let inspect_unsaved_vm = || {
            inspect_vm(cluster, id)
                .filter(|current| (current.id, current.saved_id) == (vm.id, vm.saved_id))
        };
        // The bound counts from the first write that the checkpoint lacks.
        while inspect_unsaved_vm().is_some_and(|current| !current.has_unsaved_writes) {
            if world.now() > requested_at + max_age {
                return Ok(Ok(()));
            }
            world.sleep(WRITE_POLL_INTERVAL).await;
        }
        let deadline = world.now() + max_age.div_f64(min_rate);
        while world.now() < deadline && inspect_unsaved_vm().is_some() {
            guest.get_status().await?;
            world.sleep(POLL_INTERVAL.min(deadline.saturating_sub(world.now()))).await;
        }
        let check_capture = || {
            let capture_time = find_next_capture_time(cluster, id, vm);
            require!(
                inspect_unsaved_vm().is_none_or(|current| !current.has_unsaved_writes)
                    || capture_time
                        .is_some_and(|time| time + max_age / 4 <= deadline + capture_delay),
                P4,
                "max_unsaved_age_exceeded",
                "VM {} had to be saved at {deadline:?} for a max_unsaved_age of {max_age:?}, but its \
                 capture began at {capture_time:?}",
                vm.id
            );
            Ok(())
        };
        Ok(check_capture())
    }

    /// Ends with a checkpoint, so that no request is unsaved.
    async fn start_background_writes(
        &self,
        cluster: &Cluster,
        id: &SessionId,
    ) -> Result<(), ClientError> {
        let client = cluster.create_client(cluster.operator_runtime());
        client.set_idle_timeout(id, Some(IDLE_TIMEOUT_SECONDS)).await?;
        let session = client.resume_session(id, &ResumeSession::default()).await?;
        let writes = BackgroundWrites {
            range: self.load.get_background_range(),
            bytes_per_minute: PAGE_WRITES_PER_MINUTE * u64::from(self.cluster.page_bytes),
        };
        client.open_guest(id).set_background_writes(&writes).await?;
        client.checkpoint_session(id, session.epoch).await.map(drop)
    }

    /// Checks that a write is saved in time. Meanwhile, `age_result` gets the first wrong metric.
    async fn check_unsaved_writes(
        &self,
        cluster: &Cluster,
        id: &SessionId,
        age_result: &mut Result<(), Finding>,
    ) -> Result<(), Finding> {
        let (world, config) = (cluster.world(), &self.cluster);
        let (min_rate, _) = config.get_clock_rate_range();
        let operation_time = *config.vm_latencies.control.end() + config.max_task_delay;
        // A write can follow the count of one measurement, and is then found by the next.
        let detection_time = config.checkpoints.get_measurement_period().div_f64(min_rate)
            + 2 * OPERATIONS_PER_MEASUREMENT * operation_time;
        let Some(max_delay) = config.checkpoints.compute_max_checkpoint_delay() else {
            return Ok(());
        };
        let save_bound = max_delay.div_f64(min_rate)
            + compute_settling_bound(config, self.count_pending_bytes(), false);

        let start_deadline = world.now() + save_bound;
        let vm = loop {
            match inspect_vm(cluster, id) {
                None => return Ok(()),
                Some(vm) if vm.has_unsaved_writes => break vm,
                // A late request of the load can also stop the writes.
                Some(_) if world.now() > start_deadline => return Ok(()),
                Some(_) => world.sleep(POLL_INTERVAL).await,
            }
        };
        let written_at = world.now();
        loop {
            world.sleep(POLL_INTERVAL).await;
            let age = world.now() - written_at;
            let reported_age = read_unsaved_age(cluster, vm.host).await;
            match inspect_vm(cluster, id) {
                Some(current) if current == vm => {}
                Some(_) => break,
                None => return Ok(()),
            }
            let check_age = || {
                require!(
                    age <= detection_time
                        || reported_age
                            .as_ref()
                            .is_ok_and(|it| it.div_f64(min_rate) >= age - detection_time),
                    P1,
                    "unsaved_age_too_low",
                    "VM {} has had unsaved writes for {age:?}, but host-{} reports {reported_age:?}",
                    vm.id,
                    vm.host
                );
                Ok(())
            };
            if age_result.is_ok() {
                *age_result = check_age();
            }
            require!(
                age <= save_bound,
                P4,
                "writes_not_checkpointed",
                "VM {} has had unsaved writes for {age:?}, but the bound is {save_bound:?}",
                vm.id
            );
        }
        record_coverage("unattended_writes_saved");
        Ok(())
    }
}

/// Returns the VM of an active session, after the background writes that are due.
fn inspect_vm(cluster: &Cluster, id: &SessionId) -> Option<ServingVm> {
    let state = cluster.monitor().state.lock();
    let truth = state.sessions.get(id)?;
    let is_serving = state.committed.get_session(id)?.is_binding_confirmed();
    let vm = truth.get_activated_vm().filter(|vm| is_serving && vm.can_run())?;
    let (process, saved) = vm.process.as_ref().zip(truth.saved.as_ref())?;
    process.make_background_writes();
    let has_unsaved_writes = Contents::read(process) != saved.contents;
    Some(ServingVm { id: vm.key.vm, host: vm.host, saved_id: saved.id, has_unsaved_writes })
}

/// Returns the time of the first capture of `vm` after its saved snapshot.
fn find_next_capture_time(cluster: &Cluster, id: &SessionId, vm: ServingVm) -> Option<Duration> {
    let state = cluster.monitor().state.lock();
    let mut captures = state.sessions.get(id)?.vms.get(&vm.id)?.captures.iter();
    captures.find(|(snapshot, _)| **snapshot > vm.saved_id).map(|(_, capture)| capture.time)
}

/// Scrapes the metrics of host `number`.
async fn read_unsaved_age(cluster: &Cluster, number: usize) -> Result<Duration, Box<dyn Error>> {
    let token = create_token("node").derive_host_token(&cluster.get_host_id(number));
    let mut request = Request::new(Body::empty());
    *request.uri_mut() = format!("{}/metrics", Node::Host(number).to_url()).parse()?;
    request.headers_mut().insert("authorization", token.to_header_value());
    let response = cluster.operator_runtime().send(request).await?;
    let body = read_body(response.into_body(), usize::MAX).await?;
    let mut lines = str::from_utf8(&body)?.lines();
    let value = lines.find_map(|line| line.strip_prefix(UNSAVED_AGE_METRIC));
    Ok(Duration::try_from_secs_f64(value.ok_or("the metric is missing")?.parse()?)?)
}
