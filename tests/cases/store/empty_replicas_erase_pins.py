#!/usr/bin/env python3
"""A pinned pack stays until its scrub (storage.md#pins), and a recovery keeps every confirmed save (recovery.md).

Steps: checkpoint a session, damage one pack in the store, and evict the session, which pins that pack. Erase the
replicas' disks. Their supervisor starts them again without a flag, so they form a new cluster, which the host joins.
After 5 s start at step 1 of recovery.md, as "VMs of another cluster" says, and accept the rollback that the recovery
asks for.
Expected: the saved page is read. The host's disk was never lost.
With --control the replicas stay down until the recovery, and the agent restarts instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.recovery_support import HostSupervisor, wait_for_archive, wait_for_recovery
from harness.store_support import IS_CONTROL, PAGE_OFFSET, erase_replicas, write_page_outside_working_set


def check_saved_page():
    cluster = Cluster(1, "--suspect-timeout 3s --lease-duration 6s")
    host, cluster_id = cluster.hosts["host-1"], cluster.call_api("GET", "cluster").json["id"]
    page = write_page_outside_working_set(cluster, cluster.create_session("s1", memory_bytes=MIB, disk_bytes=64 * MIB))
    cluster.checkpoint_session("s1")
    invert_bytes(*find_pack(cluster, "s1", page[:64]))
    cluster.evict_session("s1")
    assert wait_until(lambda: not host.list_vms(), 10), "the VM was not destroyed"
    wait_for_archive(cluster)
    HostSupervisor(cluster)
    erase_replicas(cluster)
    if IS_CONTROL:
        host.process.kill()
    else:
        for node in cluster.coordinators:
            node.start_process()
        assert wait_until(lambda: cluster.get_host(host.name).get("state") == "ready", 40), "host-1 has not joined"
    time.sleep(5)
    erase_replicas(cluster)
    pinned_count = sum(path.read_bytes().endswith(b"SPPINNED") for path in (host.data_directory / "cache").iterdir())
    for node in cluster.coordinators:
        node.start_process("--restore-cluster", cluster_id)
    wait_for_recovery(cluster, 60, [host.name])
    assert wait_until(lambda: cluster.get_host(host.name).get("state") == "ready", 30), "host-1 has not returned"
    wait_until(lambda: cluster.accept_rollback("s1").status == 200, 20, 1)
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=15)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"{pinned_count} pins; read {read.status}; {describe_session(cluster, 's1')}"


run_case(check_saved_page)
