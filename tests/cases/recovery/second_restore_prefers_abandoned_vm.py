#!/usr/bin/env python3
"""A VM that a client gave up after one restore must not replace later saved work in the next restore.

Steps: evict s1 from host-1, whose agent dies after the snapshot is recorded and before it destroys the VM. Resume s1 on
host-2, write "mid", and stop that agent too. Restore a backup while host-1 returns. Its VM is adopted. Accept the
rollback during that VM's upload, which gives up host-2's VM, write "new", and checkpoint. Restore again while host-2
returns, accept the rollback, and read.
Expected: "new", which was saved (P1; operations.md: "The snapshots and VMs that the rollback discarded are not used").
With --control the first rollback is accepted after the upload, so that it starts a new VM.
With --no-hint each PUT of the session's record hint fails.
With --no-checkpoint "new" stays in the surviving VM, and only the upload from before the rollback is saved.
With --unsaved host-1 crashes before the accepted VM is written to or saved, and the session must read "old".
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.data_support import IS_CONTROL
from harness.network import Proxy
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def refuse_record_hint(chunk):
    if chunk.startswith(b"PUT") and b"/hints/records/" in chunk[:300]:
        raise ConnectionResetError


def check_unsaved_vm(cluster, supervisor, backup_path):
    assert cluster.read_disk("s1", 3).body == b"old", "the first rollback kept the write"
    supervisor.excluded = {"host-1", "host-2"}
    cluster.hosts["host-1"].crash_host()
    for node in cluster.coordinators:
        node.stop_process()
    supervisor.excluded = {"host-1"}
    restore_backup(cluster, backup_path, ["host-1"])
    assert wait_until(lambda: cluster.accept_rollback("s1").status == 200, 20), "the second rollback failed"
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"old", "the disk after the second rollback")
    return f"read {content}"


def check_restores():
    cluster = Cluster(2, SHORT_LEASE_FLAGS, NO_CHECKPOINT_FLAGS, proxy_nodes=True, proxy_store=True)
    first_host, second_host = cluster.hosts.values()
    backup_path = write_backup(cluster)
    if "--no-hint" in sys.argv:
        store_proxy = Proxy(cluster.store.port)
        store_proxy.request_observer = refuse_record_hint
        # It takes effect with the first restore.
        for node in cluster.coordinators:
            node.set_flag("--s3-endpoint", store_proxy.url)
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"old")

    def block_assignments(chunk):
        if chunk.startswith(b"PUT") and b".manifest" in chunk[:300]:
            for proxy in first_host.proxies:
                proxy.is_reply_blocked = proxy.source is first_host

    first_host.store_proxy.request_observer = block_assignments
    cluster.evict_session("s1")
    first_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    first_vm = first_id.split("-")[0]
    first_host.stop_process()
    assert first_host.list_vms(), "host-1 has destroyed its VM"
    first_host.store_proxy.request_observer = None
    for proxy in first_host.proxies:
        proxy.is_reply_blocked = False
    cluster.write_disk(cluster.resume_session("s1", host="host-2"), b"mid")
    second_host.stop_process()

    supervisor = HostSupervisor(cluster, excluded={"host-1", "host-2"})
    # host-1 returns only once the former replicas have stopped.
    for node in cluster.coordinators:
        node.stop_process()
    supervisor.excluded = {"host-2"}
    upload_allowed = threading.Event()
    first_host.store_proxy.request_observer = lambda it: (
        b"/sessions/" in it[:300] and it[:3] == b"PUT" and upload_allowed.wait(120)
    )
    restore_backup(cluster, backup_path, ["host-2"])
    if IS_CONTROL:
        upload_allowed.set()
    expected_state = "idle" if IS_CONTROL else "evicting"
    assert cluster.wait_for_state("s1", [expected_state], 20), cluster.get_session("s1")
    response = cluster.accept_rollback("s1")
    assert response.status == 200, f"the first rollback: {response}"
    if "--unsaved" in sys.argv:
        return check_unsaved_vm(cluster, supervisor, backup_path)
    upload_allowed.set()
    cluster.write_disk(response.json, b"new")
    if "--no-checkpoint" in sys.argv:
        assert wait_until(lambda: cluster.get_session("s1")["saved_snapshot"]["id"] != first_id, 20), "no upload ended"
    else:
        cluster.checkpoint_session("s1")
    saved_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    assert (saved_id.split("-")[0] == first_vm) != IS_CONTROL, f"snapshot {saved_id} is of the wrong VM"

    for node in cluster.coordinators:
        node.stop_process()
    supervisor.excluded = set()
    restore_backup(cluster, backup_path)
    assert cluster.wait_for_state("s1", ["idle"], 20), cluster.get_session("s1")
    assert wait_until(lambda: cluster.accept_rollback("s1").status == 200, 10), "the second rollback failed"
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the saved write")
    return f"read {content}; saved {saved_id}, resumed from {cluster.get_session('s1')['saved_snapshot']['id']}"


run_case(check_restores)
