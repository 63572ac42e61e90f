#!/usr/bin/env python3
"""A rollback must not destroy the former VM if the saved snapshot is recorded as `corrupt` before the activation.

Steps: write and checkpoint 8 MiB, and damage one stored page. Cut host-1 off from the replicas until its lease expires.
Hold host-2's store requests, resume with allow_rollback, and verify the session: it is `resuming` and `corrupt`.
Release the requests, and let host-1 return.
Expected: the rollback fails, and the saved page is read once host-1 has returned.
With --control the verification precedes the resume. With --latency nothing is held: the store's GETs take 300 ms, and
the resume is sent 700 ms (--delay SECONDS) after the verification.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task
from harness.data_support import IS_CONTROL, describe_session, find_pack, invert_bytes
from harness.qemu_support import NO_CHECKPOINT_FLAGS

PAGE_OFFSET = 8 * MIB
DELAY_SECONDS = float(sys.argv[sys.argv.index("--delay") + 1]) if "--delay" in sys.argv else 0.7


def check_rollback():
    flags = "--suspect-timeout 3s --lease-duration 6s"
    cluster = Cluster(2, flags, host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True, proxy_store=True)
    host, store_proxy, page = cluster.hosts["host-1"], cluster.hosts["host-2"].store_proxy, os.urandom(4096)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", memory_bytes=16 * MIB, disk_bytes=32 * MIB)
    cluster.write_disk(session, page, PAGE_OFFSET)
    # The later writes keep the page out of the working set, which a restore reads before its activation.
    for index in range(8):
        time.sleep(0.1)
        cluster.write_disk(session, os.urandom(MIB), (16 + index) * MIB)
    cluster.checkpoint_session("s1")
    time.sleep(1)
    invert_bytes(*find_pack(cluster, "s1", page[:64]))
    for proxy in host.proxies:
        proxy.is_blocked = True
    assert cluster.wait_for_state("s1", ["unreachable"], 30), "s1 is not unreachable"
    cluster.set_store_profile(get_latency="300ms" if "--latency" in sys.argv else "26ms")
    if IS_CONTROL:
        cluster.call_api("POST", "sessions/s1/verify")
        rollback = start_task(cluster.accept_rollback, "s1")
    elif "--latency" in sys.argv:
        verification = start_task(cluster.call_api, "POST", "sessions/s1/verify")
        time.sleep(DELAY_SECONDS)
        print(f"before the resume: {describe_session(cluster, 's1')}")
        rollback = start_task(cluster.accept_rollback, "s1")
        verification.result()
    else:
        store_proxy.is_blocked = True
        rollback = start_task(cluster.accept_rollback, "s1")
        assert cluster.wait_for_state("s1", ["resuming"], 5), "s1 is not resuming"
        cluster.call_api("POST", "sessions/s1/verify")
    print(f"after the verification: {describe_session(cluster, 's1')}; VMs of host-1: {host.list_vms()}")
    store_proxy.is_blocked = False
    status = rollback.result().status
    for proxy in host.proxies:
        proxy.is_blocked = False
    time.sleep(15)
    print(f"after the return of host-1: {describe_session(cluster, 's1')}; VMs of host-1: {host.list_vms()}")
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=20)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"rollback {status}; read {read.status}; {describe_session(cluster, 's1')}"


run_case(check_rollback)
