#!/usr/bin/env python3
"""After a rollback of all three replicas' disks, a session with a VM on a silent host must not resume without consent.

Steps: evict s1 with `old`, and copy the replicas' directories. Resume s1 on host-1 and write `new`, without a
checkpoint. Block host-1's links to the coordinators, and put the copies back on all three replicas. Resume s1 on
host-2 without allow_rollback once `suspect_timeout` has passed, and read it.
Expected: the resume fails, or the read returns `new`. Once the links work again, s1 has `new` without a rollback.
With --control the write is checkpointed. With --no-puts no PUT of host-1 completes after the resume.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import (
    HostSupervisor,
    check_data_without_rollback,
    copy_directories,
    roll_back_directories,
)


def check_forgotten_vm():
    cluster = Cluster(2, host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True, proxy_store=True)
    cluster.create_idle_session("s1", b"old")
    has_no_vms = wait_until(lambda: not any(cluster.get_host(name)["vm_count"] for name in cluster.hosts), 10)
    assert has_no_vms, "the evicted VM still exists"
    copy_directories(cluster)
    if "--no-puts" in sys.argv:
        cluster.hosts["host-1"].store_proxy.request_observer = lambda it: it.startswith(b"PUT") and time.sleep(90)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), b"new")
    if IS_CONTROL:
        cluster.checkpoint_session("s1")
    for link in cluster.hosts["host-1"].proxies:
        link.is_blocked = True
    roll_back_directories(cluster)
    is_suspect = wait_until(lambda: cluster.get_host("host-1").get("state") == "suspect", 15)
    response = cluster.send_command("s1", "resume", {"host": "host-2"}, timeout=15)
    if response.status == 200:
        content = cluster.call_guest(response.json, "GET", "disk?offset=0&length=3").body
        check_that(content == b"new", "the resumed session has the acknowledged write", content)
    for link in cluster.hosts["host-1"].proxies:
        link.is_blocked = False
    HostSupervisor(cluster)
    check_data_without_rollback(cluster, "s1", b"new")
    return f"host-1 is suspect: {bool(is_suspect)}; resume: {response}"


run_case(check_forgotten_vm)
