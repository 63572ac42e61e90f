#!/usr/bin/env python3
"""A bucket that the hosts have not confirmed must not decide which of two VMs of a session is destroyed.

Steps: take a backup, save "work", resume it on host-2, and stop that agent. Move the bucket without a seal, roll the
session back on host-1, and write "new". Only the new bucket records that host-2's VM was given up. Restore with the
former bucket on every node, and start host-1 and then host-2. A resume gets 503. Restore again with the right bucket.
Expected: "new", which a surviving VM holds.
--reverse starts host-2 first. With --control host-2 stays off while the nodes have the former bucket.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.move_support import move_bucket, stop_nodes
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import finish_recovery, start_restore, write_backup


def restore_with_store(cluster, backup_path, store, host_names):
    """Restore with store on every node, and start host_names in that order."""
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    start_restore(cluster, backup_path)
    for name in host_names:
        cluster.hosts[name].start_process()
        finish_recovery(cluster, 15)


def accept_rollback(cluster):
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 20), "the rollback has failed"
    return cluster.resume_session("work")


def check_restores():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, NO_CHECKPOINT_FLAGS)
    backup_path = write_backup(cluster)
    cluster.create_idle_session("work", b"old")
    cluster.write_disk(cluster.resume_session("work", host="host-2"), b"mid")
    stopped_host = cluster.nodes.pop()
    stopped_host.stop_process()
    store = move_bucket(cluster, is_sealed=False)
    cluster.nodes.append(stopped_host)
    assert cluster.wait_for_state("work", ["idle"]), cluster.get_session("work")
    cluster.write_disk(accept_rollback(cluster), b"new")

    host_names = ["host-1"] if "--control" in sys.argv else sorted(cluster.hosts, reverse="--reverse" in sys.argv)
    restore_with_store(cluster, backup_path, cluster.store, host_names)
    time.sleep(5)
    response = cluster.send_command("work", "resume", {})
    assert response.status == 503, f"the former bucket is confirmed: {response}"
    print("VM processes:", {name: len(it.list_vms()) for name, it in cluster.hosts.items()})

    restore_with_store(cluster, backup_path, store, cluster.hosts)
    assert wait_until(lambda: not cluster.hosts["host-2"].list_vms(), 20), "the VM that was given up is not destroyed"
    accept_rollback(cluster)
    check_equal(cluster.read_disk("work", 3).body, b"new", "the write in the accepted VM")


run_case(check_restores)
