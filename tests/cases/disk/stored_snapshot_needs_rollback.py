#!/usr/bin/env python3
"""A session whose final snapshot is stored must resume without a rollback, however long its host was down.

Steps: evict a session while its host's reports are blocked. Once the snapshot is stored, kill the agent and the VM.
Start the agent after its lease of 15 s has expired. Resume the session without allow_rollback.
Expected: the resume succeeds, and the session has its last write.
With --control the agent starts at once.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_signal, wait_until
from harness.disk_support import store_unreported_snapshot
from harness.power_support import IS_CONTROL


def check_stored_snapshot():
    cluster = Cluster(1, "--suspect-timeout 7s --lease-duration 15s", proxy_nodes=True, proxy_store=True)
    host = cluster.hosts["host-1"]
    store_unreported_snapshot(cluster, b"new")
    for pid in host.list_vms():
        send_signal(pid, signal.SIGKILL)
    if not IS_CONTROL:
        is_expired = wait_until(lambda: "expired" in cluster.get_host(host.name).values(), 30)
        assert is_expired, f"the lease has not expired after 30 s: {cluster.get_host(host.name)}"
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    assert wait_until(lambda: cluster.get_host(host.name)["vm_count"] == 0, 20), "host-1 still has a VM"

    response = cluster.send_command("s1", "resume", {})
    if not check_equal(response.status, 200, "status of the resume without allow_rollback"):
        print(response)
        cluster.accept_rollback("s1")
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the last write")
    return f"resume {response.status}; read {content!r}; rollback_count={cluster.get_session('s1')['rollback_count']}"


run_case(check_stored_snapshot)
