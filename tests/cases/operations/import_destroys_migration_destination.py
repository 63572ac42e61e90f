#!/usr/bin/env python3
"""An import must keep a migration's destination VM, which has the only copy of the source's unsaved writes.

docs/recovery.md, "Without an archive": a session "has every write that reached the store or a surviving VM".
Steps: save "first", take a backup, write "later", and migrate the session. The destination's agent crashes just after
it has reported the restore, so its VM is activated but does not start, and the source is destroyed. The replicas and
the archive are lost. Start the agent, import the backup, and accept the rollback.
Expected: the session has "later".
With --control the agent crashes after its VM has started. With --keep-archive the recovery replays the archive, which
passes.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, start_task, wait_until
from harness.operations_support import SIZES
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def check_import():
    cluster = Cluster(2, "--suspect-timeout 6s --lease-duration 12s", proxy_nodes=True)
    session = cluster.create_session("work", b"first", **SIZES)
    cluster.checkpoint_session("work")
    backup_path = write_backup(cluster)
    cluster.write_disk(session, b"later")
    source, destination = cluster.hosts[session["host"]], cluster.hosts[cluster.get_other_host(session["host"])]

    # The proxy at the source's URL delays the rounds until the destination has its assignment.
    source_proxy = next(proxy for proxy in source.proxies if proxy.source is None)
    source_proxy.is_blocked = True
    start_task(cluster.send_command, "work", "migrate")
    assert wait_until(destination.list_vms, 5), "the destination has no VM"
    time.sleep(1)

    def crash_at_report(chunk):
        if b"work" in chunk and not IS_CONTROL:
            destination.process.kill()

    for proxy in destination.proxies:
        proxy.request_observer = crash_at_report if proxy.source is destination else None
    source_proxy.is_blocked = False
    assert wait_until(lambda: not source.list_vms(), 10), "the source is not destroyed"
    assert cluster.get_session("work")["host"] == destination.name, "the migration has not completed"
    time.sleep(0.5)
    for proxy in destination.proxies:
        proxy.request_observer = None
    destination.stop_process()

    for node in cluster.coordinators:
        node.stop_process()
    if "--keep-archive" not in sys.argv:
        delete_archive(cluster)
    vm_pids = set(destination.list_vms())
    assert vm_pids, "the destination's VM has not survived"
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    time.sleep(2)
    is_kept = bool(vm_pids & set(destination.list_vms()))
    print(
        f"before any consent: VM kept={is_kept}, saved_snapshot={cluster.get_session('work')['saved_snapshot']['id']}"
    )
    response = wait_until(lambda: (it := cluster.accept_rollback("work")).status == 200 and it, 30, 0.5)
    assert response, "the rollback is refused"
    check_equal(cluster.read_disk("work", 5).body, b"later", "the session's data")


run_case(check_import)
