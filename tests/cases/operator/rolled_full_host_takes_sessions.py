#!/usr/bin/env python3
"""A host with a full disk must get no VM just after its agent's restart while a healthy host has room.

Steps: create a session from a template on host-1, and fill that host's disk until it reports `disk_full`. Run
`fleet roll --only host-1`, whose command restarts the agent. Read the session as soon as the roll has ended.
Needs root.
Expected: the read returns the data (runbook.md, "The disk is full": restores fail and move to other hosts).
With --control the read follows 4 s later.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, build_random_template, fill_disk
from harness.operator_support import spawn_cli
from harness.recovery_support import HostSupervisor


def check_placement():
    cluster = Cluster(2, disk_sizes={"host-1": "128m"})
    host, data = cluster.hosts["host-1"], build_random_template(cluster, "base", 8 * MIB)
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"", template="base")
    fill_disk(host)
    assert wait_until(lambda: cluster.get_host("host-1")["health"] == "disk_full", 10), "host-1 is not disk_full"
    HostSupervisor(cluster)
    # The program that has filled the disk also takes most of the space that the eviction frees.
    path, first_path = host.data_directory / "more", host.data_directory / "other-program.bin"
    script = f"cat /dev/zero > {path} 2>/dev/null; truncate -s -1M {first_path}; kill {host.process.pid}"
    roll = spawn_cli(cluster, "roll.log", "fleet", "roll", "--only", "host-1", command=["sh", "-c", script])
    assert roll.wait(60) == 0, roll.read_log()
    time.sleep(4 if IS_CONTROL else 0)
    response = cluster.read_disk("s1", len(data), timeout=40)
    check_that(response.body == data, "the read returns the data", response.status)
    session, healths = cluster.get_session("s1"), [cluster.get_host(it)["health"] for it in cluster.hosts]
    return (
        f"status {response.status} after {response.elapsed:.1f} s; {session['state']} on {session['host']}; {healths}"
    )


run_case(check_placement)
