//! Placement on a host whose agent has not committed an inventory.

use sandplane_lifecycle::VmSize;

use crate::support::{Script, assert_result};

#[test]
fn only_an_agent_that_has_listed_an_unassigned_vm_takes_no_vm_before_its_inventory() {
    for has_foreign_vm in [false, true] {
        let is_placed = async |script: &Script| {
            let cluster = &script.cluster;
            script.create_idle_session(1).await;
            let other = Script {
                cluster: cluster.clone(),
                client: cluster.create_client(cluster.client_runtime()),
                id: "other".parse().unwrap(),
            };
            other.create_idle_session(2).await;
            other.resume_on_host(1).await.unwrap();
            if has_foreign_vm {
                let size = VmSize { memory_bytes: 4096, disk_bytes: 4096 };
                cluster.add_foreign_vm(1, other.id.clone(), size).await;
            }
            script.restart_agents_without_inventories().await;
            let is_placed = script.resume_on_host(1).await.is_ok();
            cluster.world().network().set_filter(|_| None);
            script.wait_for_state(|it| it.hosts().all(|host| host.get_inventory().is_some())).await;
            script.resume_on_host(1).await.unwrap();
            is_placed
        };
        assert_result(None, is_placed, !has_foreign_vm);
    }
}

#[test]
fn files_of_an_ended_vm_of_another_cluster_delay_no_placement() {
    let is_placed = async |script: &Script| {
        let (cluster, size) = (&script.cluster, VmSize { memory_bytes: 4096, disk_bytes: 4096 });
        script.create_idle_session(1).await;
        cluster.add_foreign_vm(1, "other".parse().unwrap(), size).await;
        let vms = cluster.get_vms(1);
        vms.get_vms().iter().for_each(|vm| vms.crash_vm(vm.key()));
        script.restart_agents_without_inventories().await;
        script.resume_on_host(1).await.is_ok()
    };
    assert_result(None, is_placed, true);
}
