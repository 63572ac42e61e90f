#!/usr/bin/env python3
"""A snapshot that was stored for an eviction before a restore must not end a later eviction with the same number.

Steps: take a backup. Create a session, evict and resume it, and write "old". Evict it again, and kill the replicas
before the snapshot is recorded. Restore the backup as docs/recovery.md says, while the host can read only the marker.
Resume with allow_rollback, which returns to the surviving VM, and write "new". Evict the session. Kill the agent and
its VM, as a power loss does, and start the agent again with access to the store.
Expected: "new" is lost, so the session has rollback_required and a plain resume gives 409.
With --control the backup is taken after the first eviction, so the numbers of the evictions differ.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def check_restore():
    cluster = Cluster(1, "--suspect-timeout 3s --lease-duration 10s --host-lost-timeout 30s", proxy_store=True)
    host, supervisor = cluster.hosts["host-1"], HostSupervisor(cluster)
    backup_path = write_backup(cluster)
    cluster.create_idle_session("work", b"one")
    if "--control" in sys.argv:
        backup_path = write_backup(cluster)
    cluster.write_disk(cluster.resume_session("work"), b"old")

    cluster.set_store_profile(put_latency="1s")
    assert cluster.send_command("work", "evict").status == 202, "the eviction was refused"
    time.sleep(0.5)
    for node in cluster.coordinators:
        node.stop_process()
    assert wait_until(lambda: host.log_path.read_text().count("snapshot stored") == 2, 10), "nothing was stored"
    cluster.set_store_profile()

    # The recovery waits until the host has found the marker.
    store_repair = threading.Event()
    host.store_proxy.request_observer = lambda chunk: b"/cluster-marker " in chunk or store_repair.wait()
    restore_backup(cluster, backup_path)
    host.store_proxy.is_blocked = True
    response = cluster.accept_rollback("work")
    assert response.status == 200, f"the resume after the restore: {response}"
    cluster.write_disk(response.json, b"new")
    assert cluster.send_command("work", "evict").status == 202, "the eviction was refused"
    time.sleep(1)
    assert host.log_path.read_text().count("snapshot stored") == 2, "the host has reached the store"

    supervisor.excluded.add(host.name)
    time.sleep(0.5)
    host.crash_host()
    host.store_proxy.request_observer, host.store_proxy.is_blocked = None, False
    store_repair.set()
    supervisor.excluded.clear()
    assert cluster.wait_for_state("work", ["idle"], 40), f"not idle: {cluster.get_session('work')}"
    is_rollback_required = cluster.get_session("work")["rollback_required"]
    response = cluster.read_disk("work", 3)
    check_that(response.status == 409 or response.body == b"new", "the read is refused or has the last write", response)
    return f"rollback_required={is_rollback_required}; the read gave {response.status} {response.body[:40]}"


run_case(check_restore)
