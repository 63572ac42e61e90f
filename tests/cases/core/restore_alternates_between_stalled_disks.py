#!/usr/bin/env python3
"""A restore must reach a healthy host although the disks of dozens of hosts stall together.

Needs root, a loop device and fsfreeze.
Steps: start 37 hosts. Put the data directories of 36 on one file system, and freeze it. Create a session.
Expected: the create succeeds within 45 s, on the remaining host (architecture.md, Moving a restore).
With --control the file system is not frozen.
"""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.lifecycle_support import mount_host_disk, stall_disk

HOST_COUNT, CREATE_TIMEOUT_SECONDS = 37, 45


def check_stalled_disks():
    cluster = Cluster(HOST_COUNT)
    first_host, *other_hosts, working_host = cluster.hosts.values()
    mount_host_disk(first_host)
    for host in other_hosts:
        host.stop_process()
        host.set_flag("--data-dir", first_host.data_directory / host.name)
        host.start_process()
    assert all(host.wait_until_ready() for host in other_hosts), "a host is not ready on the shared disk"
    assert wait_until(lambda: all(cluster.get_host(it)["health"] == "healthy" for it in cluster.hosts), 20)
    # A VM keeps the working host from being the cheapest.
    cluster.create_idle_session("resident", b"data")
    cluster.resume_session("resident", host=working_host.name)
    with contextlib.nullcontext() if IS_CONTROL else stall_disk(first_host):
        response = cluster.call_api("POST", "sessions", {"id": "s"}, timeout=CREATE_TIMEOUT_SECONDS)
        session = cluster.get_session("s")
    check_equal(response.status, 201, "the status of the create")
    return f"the create gave {response.status} after {response.elapsed:.0f} s, at epoch {session['epoch']}"


run_case(check_stalled_disks, host_options=["no_peer_reads"])
