#!/usr/bin/env python3
"""Writes that an accepted rollback has discarded must not return with a later rollback.

Steps: checkpoint "saved". Cut host-1 off from the coordinators, write "dropped", and wait until a background checkpoint
has stored it, unrecorded. Crash host-1 before it stores that checkpoint's hint, or else delete the hint. Accept the
rollback, which reads "saved" on host-2. Kill that VM before it is saved. Restart all three replicas with their disks
intact, and accept the second rollback.
Expected: the session reads "saved", from the snapshot that GET names.
With --control the replicas restart one at a time. With --restore a backup is taken and restored instead.
With --no-puts a backup from before the first rollback is restored, and no PUT of a replica succeeds between the two,
unless that makes the rollback wait.
With --disconnect such a backup is restored, and the first rollback's caller disconnects while host-2 is paused.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, send_signal, wait_until
from harness.leads_support import accept_rollback_without_puts
from harness.network import Proxy
from harness.recovery_support import HostSupervisor, restore_backup, write_backup

SAVED, DROPPED = b"saved..", b"dropped"


def restart_replicas(nodes):
    for node in nodes:
        node.stop_process(signal.SIGTERM)
    for node in nodes:
        node.start_process()
    assert all(node.wait_until_ready() for node in nodes), "a replica is not ready after its restart"


def abandon_rollback(cluster, host):
    body = {"allow_rollback": True, "epoch": cluster.get_session("s1")["epoch"]}
    host.process.send_signal(signal.SIGSTOP)
    assert cluster.send_command("s1", "resume", body, timeout=0.5).status == 0, "the first rollback was answered"
    time.sleep(0.3)
    host.process.send_signal(signal.SIGCONT)
    assert cluster.wait_for_state("s1", ["active"], 20), "s1 is not active after the first rollback"
    time.sleep(1)


def check_second_rollback():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, proxy_nodes=True)
    if "--no-puts" in sys.argv:
        replica_store_proxy = Proxy(cluster.store.port)
        for node in cluster.coordinators:
            node.set_flag("--s3-endpoint", replica_store_proxy.url)
            restart_replicas([node])
    first_host, second_host = cluster.hosts.values()
    first_host.stop_process()
    first_host.start_process("--checkpoint-idle-delay", "1s")
    assert first_host.wait_until_ready(), "host-1 is not ready"
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", SAVED)
    cluster.checkpoint_session("s1")
    time.sleep(2)
    manifests = set(cluster.list_objects(".manifest"))
    for proxy in first_host.proxies:
        proxy.is_blocked = True
    cluster.write_disk(session, DROPPED)
    assert wait_until(lambda: set(cluster.list_objects(".manifest")) - manifests, 5), "no background checkpoint"
    first_host.crash_host()
    assert cluster.wait_for_state("s1", ["idle"], 30), "s1 is not idle after host_lost_timeout"
    # With the hint of an unreported snapshot, the first rollback would keep DROPPED.
    for hint_path in cluster.list_objects("unreported"):
        hint_path.unlink()
    if "--no-puts" in sys.argv:
        backup_path = write_backup(cluster)
        accept_rollback_without_puts(cluster, "s1", replica_store_proxy)
    elif "--disconnect" in sys.argv:
        backup_path = write_backup(cluster)
        abandon_rollback(cluster, second_host)
    else:
        assert cluster.accept_rollback("s1").status == 200, "the first rollback failed"
    assert cluster.read_disk("s1", len(SAVED)).body == SAVED, "the first rollback kept the write"
    for pid in second_host.list_vms():
        send_signal(pid, signal.SIGKILL)
    assert cluster.wait_for_state("s1", ["idle"], 20), "s1 is not idle after its VM's exit"
    if "--control" in sys.argv:
        for node in cluster.coordinators:
            restart_replicas([node])
    elif "--restore" in sys.argv:
        HostSupervisor(cluster, excluded={first_host.name})
        restore_backup(cluster, write_backup(cluster), [first_host.name])
    elif "--no-puts" in sys.argv or "--disconnect" in sys.argv:
        HostSupervisor(cluster, excluded={first_host.name})
        for node in cluster.coordinators:
            node.stop_process()
        if "--no-puts" in sys.argv:
            replica_store_proxy.request_observer = None
        restore_backup(cluster, backup_path, [first_host.name])
    else:
        restart_replicas(cluster.coordinators)
    time.sleep(4)
    before = cluster.get_session("s1")
    assert before["rollback_required"], before
    response = cluster.accept_rollback("s1")
    assert response.status == 200, f"the second rollback: {response}"
    data = cluster.read_disk("s1", len(SAVED)).body
    snapshot_ids = [it["saved_snapshot"]["id"] for it in (before, response.json)]
    check_equal(data, SAVED, "the disk after the second rollback")
    return f"read {data}; saved snapshot before and after the second rollback: {snapshot_ids}"


run_case(check_second_rollback)
