#!/usr/bin/env python3
"""A deleted session's record must be removed although the host of its last VM never returns.

Steps: with --deleted-retention 4s, crash a session's host, confirm its loss, and delete the session.
Expected: the session reads as 404 within 25 s, and the lost host counts no VM. --control starts the host again.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until

IS_CONTROL = "--control" in sys.argv


def check_record_removal():
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --deleted-retention 4s")
    cluster.create_session("s", b"data")
    host = cluster.hosts["host-1"]
    host.crash_host()
    body = {"incarnation": cluster.get_host(host.name)["incarnation"]}
    is_confirmed = wait_until(
        lambda: cluster.call_api("POST", "hosts/host-1/confirm-lost", body).status == 200, 20, 0.5
    )
    assert is_confirmed, "confirm-lost was refused for 20 s"
    assert cluster.call_api("DELETE", "sessions/s").status == 204, "the delete failed"
    if IS_CONTROL:
        host.start_process()
    wait_until(lambda: cluster.call_api("GET", "sessions/s").status == 404, 25, 0.5)
    status, vm_count = cluster.call_api("GET", "sessions/s").status, cluster.get_host(host.name)["vm_count"]
    check_equal(status, 404, "status of the deleted session")
    check_equal(vm_count, 0, "vm_count of the host")
    return f"status {status}; the host counts {vm_count} VMs"


run_case(check_record_removal)
