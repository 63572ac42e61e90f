#!/usr/bin/env python3
"""A VM that a client gave up after one restore must not replace later saved work in the next restore.

Steps: evict s1 from host-1, whose agent dies after the snapshot is recorded and before it destroys the VM. Resume s1 on
host-2, write "mid", and stop that agent too. Restore a backup while host-1 returns. Accept the rollback, which gives
up host-2's VM, write "new", and checkpoint. Restore again while host-2 returns, accept the rollback, and read.
Expected: "new", which was saved (P1).
With --no-puts no PUT of a replica succeeds from the first rollback on, unless that makes the rollback wait.
With --no-checkpoint "new" stays in the surviving VM.
With --unsaved host-1 crashes before the rollback's VM is written to or saved, and the session must read "old".
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.leads_support import accept_rollback_without_puts, resume_with_rollback
from harness.network import Proxy
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import HostSupervisor, leave_retired_vm, restore_backup, write_backup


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
    cluster = Cluster(2, SHORT_LEASE_FLAGS, NO_CHECKPOINT_FLAGS)
    first_host, second_host = cluster.hosts.values()
    backup_path = write_backup(cluster)
    store_proxy = Proxy(cluster.store.port)
    # It takes effect with the first restore.
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", store_proxy.url)
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"old")

    leave_retired_vm(cluster, first_host, "s1")
    cluster.write_disk(cluster.resume_session("s1", host="host-2"), b"mid")
    second_host.stop_process()

    supervisor = HostSupervisor(cluster, excluded={"host-1", "host-2"})
    # host-1 returns only once the former replicas have stopped.
    for node in cluster.coordinators:
        node.stop_process()
    supervisor.excluded = {"host-2"}
    restore_backup(cluster, backup_path, ["host-2"])
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", cluster.store.url)
    if "--no-puts" in sys.argv:
        accept_rollback_without_puts(cluster, "s1", store_proxy)
    else:
        resume_with_rollback(cluster, "s1")
    if "--unsaved" in sys.argv:
        return check_unsaved_vm(cluster, supervisor, backup_path)
    cluster.write_disk(cluster.resume_session("s1"), b"new")
    if "--no-checkpoint" not in sys.argv:
        cluster.checkpoint_session("s1")
    saved_id = cluster.get_session("s1")["saved_snapshot"]["id"]

    for node in cluster.coordinators:
        node.stop_process()
    supervisor.excluded = set()
    restore_backup(cluster, backup_path)
    assert wait_until(lambda: not second_host.list_vms(), 20), "the VM that was given up is not destroyed"
    assert wait_until(lambda: cluster.accept_rollback("s1").status == 200, 10), "the second rollback failed"
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the saved write")
    return f"read {content}; saved {saved_id}, resumed from {cluster.get_session('s1')['saved_snapshot']['id']}"


run_case(check_restores)
