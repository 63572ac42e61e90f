#!/usr/bin/env python3
"""With three healthy hosts that fail a restore, retries must try each of two `disk_full` hosts.

Steps: save s1 on host-1, and crash host-1. host-2 and host-3 are `disk_full` with 60 MiB available, which suffices for
s1, and host-2 runs one VM. The store's replies to host-3 and to the healthy host-4 to host-6 have a flipped bit.
Resume s1 up to 6 times. Needs root.
Expected: one of the attempts succeeds, on host-2. With --control host-3 has correct reads.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, fill_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

LEASE_FLAGS = "--suspect-timeout 3s --lease-duration 6s"
MAX_ATTEMPT_COUNT = 6
DISK_SIZES = {"host-2": "256m", "host-3": "256m"}


def check_retries():
    cluster = Cluster(6, LEASE_FLAGS, NO_CHECKPOINT_FLAGS, proxy_store=True, disk_sizes=DISK_SIZES)
    data = os.urandom(MIB)
    cluster.create_idle_session("s1", b"x", memory_bytes=16 * MIB, disk_bytes=128 * MIB)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), data)
    cluster.evict_session("s1")
    cluster.create_idle_session("other", b"x")
    cluster.resume_session("other", host="host-2")
    for name in DISK_SIZES:
        path = fill_disk(cluster.hosts[name])
        os.truncate(path, path.stat().st_size - 60 * MIB)

    def are_disks_full():
        return all(cluster.get_host(name)["health"] == "disk_full" for name in DISK_SIZES)

    assert wait_until(are_disks_full, 20), f"not all of {list(DISK_SIZES)} are disk_full"
    cluster.hosts["host-1"].crash_host()
    assert wait_until(lambda: cluster.get_host("host-1")["state"] == "expired", 20), "host-1 has not expired"
    for index in range(4 if IS_CONTROL else 3, 7):
        cluster.hosts[f"host-{index}"].store_proxy.is_corrupting = True
    statuses = []
    while len(statuses) < MAX_ATTEMPT_COUNT and 200 not in statuses:
        response = cluster.send_command("s1", "resume", {}, timeout=60)
        statuses.append(response.status)
        print(response)
        time.sleep(2)
    if not check_that(200 in statuses, "a resume without a host succeeds", statuses):
        print(f"with host=host-2: {cluster.send_command('s1', 'resume', {'host': 'host-2'}).status}")
    check_that(cluster.read_disk("s1", len(data)).body == data, "the saved data is read")
    return f"statuses {statuses}"


run_case(check_retries, timeout=120)
