#!/usr/bin/env python3
"""A full disk must not hide that its host cannot use the store.

Steps: write to a session on host-1. Fill that host's disk, cut its link to the store, and drain it, which
docs/runbook.md prescribes for a full disk. Needs root.
Expected: `fleet status` exits with 1 (docs/configuration.md: "if a node cannot use the store"), and the host's
sandplane_host_store_is_failing is 1.
With --control the disk is not filled.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.data_support import IS_CONTROL, fill_disk


def check_status():
    cluster = Cluster(2, disk_sizes={"host-1": "256m"}, proxy_store=True)
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        cluster.create_session("s1", b"data")
    if not IS_CONTROL:
        fill_disk(host)
        assert wait_until(lambda: cluster.get_host("host-1")["health"] == "disk_full", 20), "host-1 is not disk_full"
    host.store_proxy.is_blocked = True
    cluster.set_draining("host-1", True)
    wait_until(lambda: cluster.run_cli("fleet", "status").returncode, 80, 2)
    status = cluster.run_cli("fleet", "status")
    check_equal(status.returncode, 1, "the exit code of fleet status")
    check_equal(cluster.get_metrics(host)["sandplane_host_store_is_failing"], 1, "sandplane_host_store_is_failing")
    health, state = cluster.get_host("host-1")["health"], cluster.get_session("s1")["state"]
    return f"fleet status exits with {status.returncode}; host-1 is {health}; s1 is {state}"


run_case(check_status, host_options=["evict_on_drain"])
