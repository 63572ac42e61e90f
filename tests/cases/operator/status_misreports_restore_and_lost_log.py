#!/usr/bin/env python3
"""`fleet status` must not call a stopped cluster healthy, nor a restore a loss of the quorum.

Steps: pause the host's agent, so that each recovery waits for it. Roll back the disks of all replicas, and run
`fleet status`. Restore a backup, and run it again.
Expected: both runs exit with 1 and name the host, and neither says that the quorum is lost.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case, wait_until
from harness.recovery_support import (
    copy_directories,
    get_problems,
    roll_back_directories,
    start_restore,
    write_backup,
)


def check_recovery_status(cluster: Cluster, stage: str) -> None:
    is_waiting = wait_until(lambda: "host-1" in (get_problems(cluster) or {}).get("recovering", ""), 60)
    assert is_waiting, f"{stage}: no recovery waits for host-1: {get_problems(cluster)}"
    status = cluster.run_cli("fleet", "status")
    output = status.stdout + status.stderr
    check_equal(status.returncode, 1, f"{stage}: the exit code of fleet status")
    check_that("host-1 (incarnation" in output, f"{stage}: fleet status names the silent host", status.stderr)
    check_that("no quorum" not in output, f"{stage}: fleet status reports no quorum loss")


def check_status():
    cluster = Cluster(1, "--lease-duration 30s")
    cluster.create_idle_session("work", b"data")
    copy_directories(cluster)
    cluster.create_session("late")
    backup_path = write_backup(cluster)
    cluster.hosts["host-1"].process.send_signal(signal.SIGSTOP)
    roll_back_directories(cluster)
    check_recovery_status(cluster, "lost log")
    start_restore(cluster, backup_path)
    check_recovery_status(cluster, "restore")


run_case(check_status)
