#!/usr/bin/env python3
"""Once a store outage has ended, a restore must move from a `disk_full` host to a healthy one (R26).

Steps: save 16 MiB in s1. Leave 6 MiB available on the disk of host-4; the three other hosts are healthy, and have no
cache of s1. Make the store fail every request, and resume s1. When the fourth placement is on host-4, end the outage.
Read s1. Needs root.
Expected: s1 runs on a healthy host and returns its data. With --control the outage ends after 10 s.
With --retry four hosts are healthy, all reads are corrupt instead, and the fault ends in a second resume.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.data_support import IS_CONTROL, describe_session, fill_disk

IS_RETRY = "--retry" in sys.argv


def set_store_fault(cluster, is_enabled):
    if IS_RETRY:
        for host in cluster.hosts.values():
            host.store_proxy.is_corrupting = is_enabled
    else:
        cluster.set_store_profile(error_probability=float(is_enabled))


def check_placement():
    cluster = Cluster(5 + IS_RETRY, proxy_store=IS_RETRY, disk_sizes={"host-4": "256m"})
    data = os.urandom(16 * MIB)
    cluster.create_idle_session("s1", b"x", memory_bytes=16 * MIB, disk_bytes=128 * MIB)
    cluster.write_disk(cluster.resume_session("s1", host="host-5"), data)
    cluster.evict_session("s1")
    cluster.set_draining("host-5", True)
    path = fill_disk(cluster.hosts["host-4"])
    os.truncate(path, path.stat().st_size - 6 * MIB)
    assert wait_until(lambda: cluster.get_host("host-4")["health"] == "disk_full", 20), "host-4 is not disk_full"
    set_store_fault(cluster, True)
    if IS_RETRY:
        assert cluster.send_command("s1", "resume").status == 503, "the first resume has not failed"
        time.sleep(12)
    resume = start_task(cluster.send_command, "s1", "resume", timeout=200)
    placements = []

    def count_placements():
        host = cluster.get_session("s1")["host"]
        if host and [host] != placements[-1:]:
            placements.append(host)
            print(time.strftime("%X"), host, flush=True)
        return len(placements)

    if IS_CONTROL:
        time.sleep(10)
    else:
        assert wait_until(lambda: count_placements() == 4, 150, 0.02), f"placements: {placements}"
        time.sleep(0 if IS_RETRY else 3)
    set_store_fault(cluster, False)
    response = resume.result(100)
    assert response.status == 200, f"resume: {response}"
    host = cluster.get_host(response.json["host"])
    check_that(host["id"] != "host-4", "s1 runs on a host with free space", f"{host['id']}, {host['health']}")
    read = cluster.read_disk("s1", len(data), timeout=20)
    check_that(read.body == data, "the read returns the data", f"status {read.status} after {read.elapsed:.1f} s")
    return f"resumed on {host['id']} ({host['health']}); read status {read.status}; {describe_session(cluster, 's1')}"


run_case(check_placement, timeout=300, host_options=["no_peer_reads"])
