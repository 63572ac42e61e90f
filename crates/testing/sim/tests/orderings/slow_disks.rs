//! Returns to a host whose disk is slow, but not stalled.

use std::time::Duration;

use sandplane_lifecycle::{HostHealth, SessionState};
use sandplane_runtime_sim::DiskThrottle;
use sandplane_sim::Node;

use crate::script::{Script, create_config, run_script};

/// While this disk is idle, it syncs one byte promptly.
const THROTTLE: DiskThrottle = DiskThrottle { bandwidth: 10 << 20, operation_rate: 200 };
/// The same disk behind a queue of other writes.
const BUSY_THROTTLE: DiskThrottle = DiskThrottle { operation_rate: 1, ..THROTTLE };

fn set_throttle(script: &Script, number: usize, throttle: Option<DiskThrottle>) {
    script.cluster.get_machine(Node::Host(number)).disk().set_throttle(throttle);
}

fn get_health(script: &Script, number: usize) -> HostHealth {
    let id = script.cluster.get_host_id(number);
    script.cluster.read_committed_state(|state| state.get_host(&id).unwrap().health())
}

async fn evict_session(script: &Script) {
    script.start_eviction().await;
    script.wait_for_state(SessionState::Idle).await;
    script.wait_until("the destruction of the VM", || script.count_vms() == 0).await;
}

#[test]
fn an_overdue_restore_leaves_a_slow_disk_whose_host_stays_unhealthy_until_it_is_fast() {
    run_script(&create_config(), &["MoveRestore"], async |script| {
        set_throttle(script, 1, Some(BUSY_THROTTLE));
        evict_session(script).await;
        // The cache's copy of the upload is late, but no restore has waited yet.
        script.sleep(Duration::from_secs(1)).await;
        assert_eq!(get_health(script, 1), HostHealth::Healthy);
        set_throttle(script, 1, Some(THROTTLE));

        // The restore is overdue because its VM's files are on that disk too.
        let (cluster, faults) = (&script.cluster, sandplane_vm_sim::Faults::default());
        let stall = sandplane_vm_sim::Faults { is_install_stalled: true, ..faults };
        cluster.set_local_faults(Node::Host(1), stall);
        let started_at = cluster.world().now();
        assert_eq!(script.resume_session(None).await.host, Some(cluster.get_host_id(2)));
        let elapsed = cluster.world().now() - started_at;
        assert!(elapsed < Duration::from_millis(500), "the resume took {elapsed:?}");
        script.check_contents(1).await;
        cluster.set_local_faults(Node::Host(1), faults);

        for _ in 0..30 {
            script.sleep(Duration::from_secs(1)).await;
            assert_eq!(get_health(script, 1), HostHealth::DiskStalled);
        }
        set_throttle(script, 1, None);
        script.wait_until("a healthy host", || get_health(script, 1) == HostHealth::Healthy).await;
    });
}
