#!/usr/bin/env python3
"""The directory of another cluster's ended VM must not make a restart of the only agent fail a resume.

Steps: kill the host with its VM, and restart all replicas with empty directories. The VM's directory stays, and the
host has vm_count 0. Three times: kill the agent, send a resume of an idle session, and start the agent.
Expected: each resume gets 200.
With --control the directory is removed.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, start_task, wait_until
from harness.recovery_support import wait_for_recovery


def check_restarts():
    cluster, sizes = Cluster(1), dict(memory_bytes=MIB, disk_bytes=MIB)
    host, statuses = cluster.hosts["host-1"], []
    cluster.create_session("former", b"data", **sizes)
    host.crash_host()
    if "--control" in sys.argv:
        shutil.rmtree(host.data_directory / "vms")
    for node in cluster.coordinators:
        node.stop_process()
    for node in cluster.coordinators:
        node.erase_data()
        node.start_process()
    wait_for_recovery(cluster)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready"
    time.sleep(2)
    for name in ("s1", "s2", "s3"):
        cluster.create_idle_session(name, b"data", **sizes)
    for name in ("s1", "s2", "s3"):
        host.stop_process()
        resume = start_task(cluster.send_command, name, "resume", {})
        assert cluster.wait_for_state(name, ["resuming"], 3), f"{name} is not resuming"
        host.start_process()
        statuses.append(resume.result().status)
        assert wait_until(lambda: cluster.read_disk(name, 4).body == b"data", 20), f"{name} does not resume"
        time.sleep(1)
    check_equal(statuses, [200] * 3, "the statuses of the resumes")
    return f"statuses: {statuses}"


run_case(check_restarts)
