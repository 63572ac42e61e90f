#!/usr/bin/env python3
"""A host with a full disk must get no VM at its agent's restart while a healthy host has room.

Steps: create idle sessions from a template on host-1, and fill its disk.
The links between the nodes delay requests by 20 ms.
Restart the agent without a drain while a client resumes a session every 15 ms. Read each session that is on host-1.
Needs root. Expected: each read returns the data. --control omits the restart.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.checks_support import IS_CONTROL
from harness.data_support import build_random_template, fill_disk


def check_placement():
    cluster = Cluster(2, disk_sizes={"host-1": "128m"}, proxy_nodes=True)
    host, data = cluster.hosts["host-1"], build_random_template(cluster, "base", 8 * MIB)
    names = [f"s{index}" for index in range(30)]
    with cluster.exclude_host("host-2"):
        for name in names:
            cluster.create_idle_session(name, b"", template="base")
    time.sleep(2)
    fill_disk(host)
    assert wait_until(lambda: cluster.get_host("host-1")["health"] == "disk_full", 10), "host-1 is not disk_full"
    with open(host.data_directory / "more", "wb", buffering=0) as file:
        try:
            while file.write(bytes(65536)):
                pass
        except OSError:
            pass
    with open(host.data_directory / "other-program.bin", "r+b") as file:
        file.truncate(file.seek(0, 2) - MIB)
    for node in cluster.coordinators:
        for proxy in node.proxies:
            proxy.request_delay = 0.02
    if not IS_CONTROL:
        host.stop_process()
        host.start_process()
    tasks = []
    for name in names:
        tasks.append(start_task(cluster.send_command, name, "resume", {}, timeout=60))
        time.sleep(0.015)
    hosts = [task.result().json.get("host") for task in tasks]
    reads = [
        start_task(cluster.read_disk, name, len(data), timeout=40)
        for name, it in zip(names, hosts, strict=True)
        if it == "host-1"
    ]
    failures = [it.result().status for it in reads if it.result().body != data]
    check_that(not failures, "each read returns the data", failures)
    return f"{hosts.count('host-1')} of {len(names)} on host-1, {len(failures)} failed reads"


run_case(check_placement, 240)
