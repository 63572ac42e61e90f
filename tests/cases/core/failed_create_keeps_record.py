#!/usr/bin/env python3
"""The record of a failed create must not stay in the replicated state for good.

Steps: with --deleted-retention 2s, stop the only host's agent (SIGSTOP) and create a session, which fails.
Continue the agent, send DELETE for the id, and take backups for 20 s.
Expected: a backup no longer holds the id.
With --control the agent is not stopped, so the create and the delete succeed.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.recovery_support import write_backup

SESSION_ID = "never-started"


def check_failed_create():
    cluster = Cluster(1, "--suspect-timeout 2s --deleted-retention 2s --sweep-interval 2s")
    host = cluster.hosts["host-1"]
    if "--control" not in sys.argv:
        host.process.send_signal(signal.SIGSTOP)
    response = cluster.call_api("POST", "sessions", {"id": SESSION_ID}, timeout=60)
    assert (response.status == 201) == ("--control" in sys.argv), f"create: {response}"
    host.process.send_signal(signal.SIGCONT)

    def is_empty():
        return cluster.get_host(host.name)["vm_count"] == 0

    assert wait_until(lambda: cluster.get_host(host.name)["state"] == "ready", 20), "host-1 did not return"
    delete_status = cluster.call_api("DELETE", f"sessions/{SESSION_ID}").status
    assert wait_until(is_empty, 20), "host-1 still has a VM"
    is_removed = wait_until(lambda: SESSION_ID.encode() not in write_backup(cluster).read_bytes(), 20, 1)
    check_that(is_removed, "a new backup does not hold the id")
    return f"create: {response.status}; delete: {delete_status}; id in a new backup: {not is_removed}"


run_case(check_failed_create)
