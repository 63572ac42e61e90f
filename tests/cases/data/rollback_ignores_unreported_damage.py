#!/usr/bin/env python3
"""A rollback must keep the former VM if a pack of the saved snapshot is damaged, although nothing has read it.

Steps: checkpoint s1 on host-1, and cut host-1 off from the replicas. Damage one pack outside the working set. Accept
the rollback, and let host-1 return.
Expected: the saved page is read. With --control no pack is damaged.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, describe_session, find_pack, invert_bytes
from harness.qemu_support import NO_CHECKPOINT_FLAGS

PAGE_OFFSET = 8 * MIB


def check_rollback() -> str:
    cluster = Cluster(2, "--suspect-timeout 3s --lease-duration 6s", host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True)
    host, page = cluster.hosts["host-1"], os.urandom(4096)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    cluster.write_disk(session, page, PAGE_OFFSET)
    # The later writes keep the page out of the working set, which a restore reads before its activation.
    for index in range(24):
        time.sleep(0.1)
        cluster.write_disk(session, os.urandom(MIB), (16 + index) * MIB)
    cluster.checkpoint_session("s1")
    for proxy in host.proxies:
        proxy.is_blocked = True
    assert cluster.wait_for_state("s1", ["unreachable"], 30), "s1 is not unreachable"
    if not IS_CONTROL:
        invert_bytes(*find_pack(cluster, "s1", page[:64]))
    response = cluster.accept_rollback("s1")
    for proxy in host.proxies:
        proxy.is_blocked = False
    time.sleep(8)
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=10)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"rollback {response.status}; read {read.status}; {describe_session(cluster, 's1')}"


run_case(check_rollback, timeout=120)
