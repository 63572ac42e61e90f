//! A swarm run in which all replicas are lost, and continue from a backup of a random age.

use std::time::Duration;

use futures::future::{join_all, join3};
use rand::RngExt;
use sandplane_client::Client;
use sandplane_lifecycle::{LeaseState, SessionState};
use sandplane_protocol::api::ResumeSession;
use sandplane_testpoint::record_coverage;
use sandplane_workload::{RandomLoad, Recorder};

use super::Plan;
use crate::monitor::has_missing_pages;
use crate::{Cluster, ClusterSimulation, Invariant, Node, RunOptions, RunReport, inject_faults};

impl Plan {
    /// Runs the load and the faults, restores a backup, and resumes every recovered session.
    ///
    /// The monitor checks that the recovery loses no saved snapshot and no VM that still exists.
    pub fn run_with_restore(&self, options: &RunOptions) -> RunReport {
        let mut config = self.cluster.clone();
        // Recovery assumes that no DELETE of the lost cluster arrives after its leases expired.
        config.network.max_late_delay =
            config.network.max_late_delay.min(config.timeouts.lease_duration);
        let simulation = ClusterSimulation::new(self.seed, config, options);
        simulation.expect("a generated store profile is valid").run(async |cluster| {
            let (world, runtime) = (cluster.world(), cluster.operator_runtime());
            let mut rng = world.create_rng("restore");
            let operator = cluster.create_client(runtime.clone());
            self.prepare_cluster(cluster).await;
            let first_backup = operator.export_backup().await.expect("there is no fault yet");

            let load = RandomLoad::new(self.load.clone(), Recorder::new(runtime.clone(), None));
            let backup_delay = self.duration.mul_f64(rng.random());
            let export_backup = runtime.timeout(self.duration, async {
                world.sleep(backup_delay).await;
                operator.export_backup().await.ok()
            });
            let clients = join_all(self.spawn_clients(cluster, &load));
            let faults = inject_faults(cluster, &self.faults, self.duration);
            let (backup, ..) = join3(export_backup, clients, faults).await;

            cluster.repair_objects();

            // This host's VMs run until the end of a lease that the backup knows nothing about.
            let silent_host = Node::Host(rng.random_range(1..=self.cluster.host_count));
            cluster.kill_node(silent_host);
            cluster.restore_backup(backup.ok().flatten().unwrap_or(first_backup));
            let expiry = self.cluster.timeouts.silence_before(LeaseState::Expired);
            for node in [Node::Leader, silent_host] {
                world.sleep((expiry + Duration::from_secs(2)).mul_f64(rng.random())).await;
                let node = cluster.resolve_node(node);
                cluster.kill_node(node);
                cluster.start_node(node);
            }
            let deadline = world.now() + 2 * expiry + self.compute_settling_bound();
            let result = async {
                cluster.wait_until(deadline, || check_recovery_finished(cluster, false)).await?;
                resume_recovered_sessions(cluster, &operator).await;
                let deadline = world.now() + self.compute_settling_bound();
                cluster.wait_until(deadline, || check_recovery_finished(cluster, true)).await
            };
            if let Err(cause) = result.await {
                cluster.report_violation(Invariant::P4, "not_recovered", None, cause);
            }
        })
    }
}

/// Checks that clients are admitted, and that every VM which an agent can find was destroyed.
fn check_recovery_finished(cluster: &Cluster, are_deletes_repeated: bool) -> Result<(), String> {
    let state = cluster.monitor().state.lock();
    if let Some(phase) = state.committed.recovery_phase() {
        return Err(format!("the recovery is in phase {phase:?}"));
    }
    let mut vms = state.sessions.values().flat_map(|truth| {
        // The missing pages of a deleted session were collected. Its VM waits for another delete.
        truth.vms.values().filter(|vm| {
            are_deletes_repeated
                || !(truth.was_deleted_before_restore()
                    && vm.process.as_deref().is_some_and(has_missing_pages))
        })
    });
    let remaining = vms.find(|vm| vm.process.is_some() && !vm.is_hidden);
    remaining.map_or(Ok(()), |vm| Err(format!("VM {} was neither saved nor retired", vm.key)))
}

/// Accepts the rollback of one session at a time, and then deletes it, which frees its host.
/// Repeats the deletes that the backup lacks.
async fn resume_recovered_sessions(cluster: &Cluster, client: &Client) {
    let result = async {
        for host in client.list_hosts().await? {
            client.undrain_host(&host.id, host.generation).await.ok();
        }
        for session in client.list_all_sessions(&Default::default()).await? {
            let was_deleted =
                cluster.monitor().state.lock().sessions[&session.id].was_deleted_before_restore();
            if session.state != SessionState::Dead && !was_deleted {
                let request =
                    ResumeSession { allow_rollback: true, epoch: Some(session.epoch), host: None };
                client.resume_session(&session.id, &request).await?;
                client.delete_session(&session.id, None).await?;
                record_coverage("recovered_session_resumed");
            } else if was_deleted {
                client.delete_session(&session.id, None).await?;
            }
        }
        Ok::<_, sandplane_client::ClientError>(())
    };
    if let Err(error) = result.await {
        cluster.report_violation(Invariant::P4, "not_resumable", None, error);
    }
}
