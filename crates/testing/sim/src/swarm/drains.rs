//! The phase that checks that every drain ends.

use std::time::Duration;

use futures::future::join_all;
use sandplane_lifecycle::{HostId, HostState};

use super::Plan;
use crate::monitor::{Finding, require};
use crate::settling::IgnoredSessions;
use crate::{Cluster, FaultKind};

impl Plan {
    /// Waits for the drains that the load left, in some runs drains all hosts, and then undrains the
    /// hosts that an operator drained. No client has accepted the pending rollbacks yet.
    pub(super) async fn finish_drains(&self, cluster: &Cluster, healed_at: Duration) {
        let bound = self.compute_settling_bound();
        let check = |ignored_sessions: &_| {
            cluster.kill_blocking_foreign_vms();
            check_drains_ended(cluster, ignored_sessions).map_err(|finding| (None, finding))
        };
        let set_all_draining = async |is_draining| {
            let hosts = 1..=self.cluster.host_count;
            let requests = join_all(hosts.map(|number| cluster.set_draining(number, is_draining)));
            cluster.require_completion("a drain or undrain request", bound, requests).await;
        };
        self.require_within_bound(cluster, || healed_at, check).await;
        if self.drains_all_hosts {
            set_all_draining(true).await;
            let start_time = cluster.world().now();
            self.require_within_bound(cluster, || start_time, check).await;
        }
        let has_drain = self.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Drain(_)));
        if self.drains_all_hosts || has_drain {
            set_all_draining(false).await;
        }
    }
}

/// A host may still be draining if only `ignored_sessions` keep it from ending.
fn check_drains_ended(
    cluster: &Cluster,
    ignored_sessions: &IgnoredSessions,
) -> Result<(), Finding> {
    let committed = cluster.monitor().get_committed_state();
    let is_excused = |id: &HostId| {
        let mut records = committed.list_sessions(None, None, None);
        ignored_sessions.values().any(|host| host == id)
            && records.all(|it| it.host() != Some(id) || ignored_sessions.contains_key(it.id()))
    };
    committed.hosts().try_for_each(|host| {
        require!(
            host.state() != HostState::Draining || is_excused(host.id()),
            P4,
            "drain_not_ended",
            "{} is draining with {} VMs at the settling bound",
            host.id(),
            host.vm_count()
        );
        Ok(())
    })
}
