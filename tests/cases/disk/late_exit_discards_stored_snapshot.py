#!/usr/bin/env python3
"""A stored final snapshot must be used although its VM outlives the agent that stored it, and exits later.

Steps: evict a session while its host's reports are blocked. Once the snapshot is stored, kill the agent. Stop the VM
with SIGSTOP, so that it cannot be captured again, and start the agent. After 3 s kill the VM. Resume the session, with
allow_rollback if it needs that.
Expected: the session has its last write, which is in the stored snapshot.
With --control the VM is killed before the agent starts.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_signal, wait_until
from harness.disk_support import store_unreported_snapshot
from harness.power_support import IS_CONTROL


def check_late_exit():
    cluster = Cluster(1, proxy_nodes=True, proxy_store=True)
    host = cluster.hosts["host-1"]
    store_unreported_snapshot(cluster, b"new")
    (vm_pid,) = host.list_vms()
    send_signal(vm_pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    time.sleep(3)
    send_signal(vm_pid, signal.SIGKILL)
    assert wait_until(lambda: cluster.get_host(host.name)["vm_count"] == 0, 20), "host-1 still has a VM"

    is_rollback_required = cluster.get_session("s1")["rollback_required"]
    if is_rollback_required:
        cluster.accept_rollback("s1")
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the last write")
    return f"rollback_required={is_rollback_required}; read {content!r}"


run_case(check_late_exit)
