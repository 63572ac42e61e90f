#!/usr/bin/env python3
"""A cluster that cannot commit because the disks of two replicas are stalled must not report that it is healthy.

Steps: put two replicas on disks of their own, and stall both, as a shared storage system can. For 40 s, which is longer
than the 30 s of SandplaneNoQuorum, resume an idle session. Then ask for the cluster's health.
Expected: if the resumes fail with "no quorum", `fleet status` exits with 1 and no replica's `/readyz` gives 200.
With --control the two replicas are stopped instead.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, send_request
from harness.power_support import IS_CONTROL, move_to_faulty_disk


def check_reported_health():
    cluster = Cluster(1)
    healthy_node, *faulty_nodes = cluster.coordinators
    disks = [move_to_faulty_disk(node, size_bytes=128 * MIB) for node in faulty_nodes]
    cluster.create_idle_session("s1", b"saved")
    with contextlib.ExitStack() as stack:
        for node, disk in zip(faulty_nodes, disks, strict=False):
            node.stop_process() if IS_CONTROL else stack.enter_context(disk.stall_writes())
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            response = cluster.send_command("s1", "resume", {}, timeout=7)
            assert response.status == 503, f"a resume without a quorum: {response}"
            time.sleep(0.5)
        statuses = [send_request(node.port, "GET", "/readyz", timeout=2).status for node in cluster.coordinators]
        metrics = {
            name: value
            for name, value in cluster.get_metrics(healthy_node).items()
            if "ready" in name or "quorum" in name
        }
        exit_code = cluster.run_cli("fleet", "status", "--timeout", "10s").returncode
    print(f"last resume: {response}; metrics: {metrics}")
    check_equal(exit_code, 1, "the exit code of fleet status")
    check_that(200 not in statuses, "no replica is ready", statuses)
    return f"fleet status exited with {exit_code}, /readyz gave {statuses}"


run_case(check_reported_health)
