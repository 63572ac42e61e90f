#!/usr/bin/env python3
"""`fleet status` must not call a stopped cluster healthy, nor a restore a loss of the quorum.

Steps: roll back the disks of all replicas, so that every session command gets 409, and run `fleet status`. Then take a
backup and restore it, as the runbook says. Run `fleet status` again while the hosts hold leases and the recovery waits.
Expected: the first run shows the lost log or exits with 1. The second does not say that the quorum is lost and VMs
freeze.
With --control the disks are not rolled back, and the second run follows the recovery.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request, wait_until
from harness.recovery_support import (
    HostSupervisor,
    copy_directories,
    roll_back_directories,
    start_restore,
    wait_for_recovery,
    write_backup,
)

IS_CONTROL = "--control" in sys.argv


def check_status():
    cluster = Cluster(1, "--lease-duration 30s")
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("work", b"data")
    copy_directories(cluster)
    cluster.resume_session("work")
    HostSupervisor(cluster)
    if not IS_CONTROL:
        roll_back_directories(cluster)
        is_log_lost = wait_until(lambda: cluster.get_metrics(cluster.coordinators[0]).get("sandplane_log_is_lost"), 30)
        assert is_log_lost, "the lost log was not detected"
    response, status = cluster.call_api("POST", "sessions", {"id": "new"}), cluster.run_cli("fleet", "status")
    check_that(
        response.status == 201 or status.returncode == 1 or "lost committed" in status.stdout,
        "fleet status shows that the cluster has stopped",
        f"create: {response}; exit code {status.returncode}",
    )

    time.sleep(5)  # The agent restarts after the lost log.
    agent = host.process
    start_restore(cluster, write_backup(cluster))
    has_lease = wait_until(
        lambda: host.process is not agent and send_request(host.port, "GET", "/readyz").status == 200, 20
    )
    assert has_lease, "the host has no lease from the restored cluster"
    if IS_CONTROL:
        wait_for_recovery(cluster, 90)
    status = cluster.run_cli("fleet", "status")
    check_that("no quorum" not in status.stderr, "fleet status reports no quorum loss", status.stderr.strip())
    ready_count = sum(cluster.get_metrics(node)["sandplane_replica_is_ready"] for node in cluster.coordinators)
    return f"the input of SandplaneNoQuorum is {ready_count:.0f} while the quorum grants leases"


run_case(check_status)
