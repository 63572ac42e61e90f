#!/usr/bin/env python3
"""A host's `vm_count` must not include a lost VM that its agent has reported as absent.

Steps: kill and erase host-1, which has `--max-vms 1` and a saved session. Confirm the loss, restart the host, and
create another session on it. Pause its agent, as a slow link would, and roll the first session back on host-2.
Expected: host-1 has a `vm_count` of 1.
With --control the first session is not rolled back.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.migration_support import IS_CONTROL, create_session_on_first_host


def check_vm_count():
    cluster = Cluster(2, "--suspect-timeout 3s", "--max-vms 1")
    host = cluster.hosts["host-1"]
    create_session_on_first_host(cluster, "s1", b"data")
    cluster.checkpoint_session("s1")
    host.crash_host()
    host.erase_data()
    body = {"incarnation": cluster.get_host(host.name)["incarnation"]}
    is_lost = wait_until(lambda: cluster.call_api("POST", "hosts/host-1/confirm-lost", body).status == 200, 30, 0.5)
    assert is_lost, "confirm-lost of host-1 is refused after 30 s"
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    is_searched = wait_until(lambda: cluster.get_host(host.name)["unconfirmed_vm_count"] == 0, 30)
    assert is_searched, f"host-1 has not searched for its VM after 30 s: {cluster.get_host(host.name)}"
    create_session_on_first_host(cluster, "s2")
    host.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        response = cluster.accept_rollback("s1")
        assert response.status == 200, f"rollback of s1: {response}"
    vm_count = cluster.get_host(host.name)["vm_count"]
    check_equal(vm_count, 1, "the vm_count of host-1")
    return f"vm_count={vm_count} with {len(host.list_vms())} VM process and --max-vms 1"


run_case(check_vm_count)
