#!/usr/bin/env python3
"""A bucket that the hosts have not confirmed must not decide which of two VMs of a session is destroyed.

Steps: take a backup, and move the bucket. Evict "work" from host-1, whose agent dies before it destroys the VM. Resume
on host-2, and stop that agent too. Restore, accept host-1's VM during its upload, and write "new". Only the new bucket
has the hint that gives up host-2's VM, whose id is higher. Restore with the former bucket on every node, and start
host-1 and then host-2 after the recovery. A rollback gets 503. Restore again with the right bucket.
Expected: "new", which a surviving VM holds (operations.md: "Surviving VMs are kept until the confirmation").
--reverse starts host-2 first. With --control host-2 stays off while the nodes have the former bucket.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.move_support import move_bucket, stop_nodes
from harness.network import Proxy
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import start_restore, wait_for_recovery, write_backup


def create_two_vms(cluster, store_proxy):
    """Leave a VM of "work" on each host. store_proxy is in front of the store of host-1."""
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        cluster.create_session("work", b"old")

    def block_assignments(chunk):
        if chunk.startswith(b"PUT") and b".manifest" in chunk[:300]:
            for proxy in host.proxies:
                proxy.is_reply_blocked = proxy.source is host

    store_proxy.request_observer = block_assignments
    cluster.evict_session("work")
    host.stop_process()
    assert host.list_vms(), "host-1 has destroyed its VM"
    for proxy in host.proxies:
        proxy.is_reply_blocked = False
    cluster.write_disk(cluster.resume_session("work", host="host-2"), b"mid")


def delay_upload(chunk):
    if chunk.startswith(b"PUT") and b"/sessions/" in chunk[:300]:
        time.sleep(8)


def restore_with_store(cluster, backup_path, store, host_names):
    """Restore with store on every node, and start host_names in that order after the recovery."""
    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    start_restore(cluster, backup_path)
    wait_for_recovery(cluster)
    for name in host_names:
        cluster.hosts[name].start_process()
        assert wait_until(lambda it=name: cluster.get_host(it)["state"] != "expired", 20), f"{name} has no lease"
        assert wait_until(lambda: cluster.call_api("GET", "sessions/work").status == 200, 20), "no VM is reported"


def accept_rollback(cluster):
    assert wait_until(lambda: cluster.accept_rollback("work").status == 200, 20), "the rollback has failed"
    return cluster.resume_session("work")


def check_restores():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, NO_CHECKPOINT_FLAGS, proxy_nodes=True)
    backup_path = write_backup(cluster)
    store = move_bucket(cluster)
    host, store_proxy = cluster.hosts["host-1"], Proxy(store.port)
    host.stop_process()
    host.set_flag("--s3-endpoint", store_proxy.url)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready"
    create_two_vms(cluster, store_proxy)
    first_vms = host.list_vms()

    store_proxy.request_observer = delay_upload
    restore_with_store(cluster, backup_path, store_proxy, ["host-1"])
    assert cluster.wait_for_state("work", ["evicting"], 20), cluster.get_session("work")
    cluster.write_disk(accept_rollback(cluster), b"new")
    assert host.list_vms() == first_vms, "the rollback has started another VM"

    host_names = ["host-1"] if "--control" in sys.argv else sorted(cluster.hosts, reverse="--reverse" in sys.argv)
    restore_with_store(cluster, backup_path, cluster.store, host_names)
    time.sleep(5)
    response = cluster.accept_rollback("work")
    assert response.status == 503, f"the former bucket is confirmed: {response}"
    print("VM processes:", {name: len(it.list_vms()) for name, it in cluster.hosts.items()})

    restore_with_store(cluster, backup_path, store, cluster.hosts)
    assert wait_until(lambda: not cluster.hosts["host-2"].list_vms(), 20), "the VM that was given up is not destroyed"
    accept_rollback(cluster)
    check_equal(cluster.read_disk("work", 3).body, b"new", "the write in the accepted VM")


run_case(check_restores)
