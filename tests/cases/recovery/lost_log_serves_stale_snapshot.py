#!/usr/bin/env python3
"""After a rollback of all three replicas' disks, no session may serve stale data before every host has reported.

Steps: evict s1 with `old` on host-1, and copy the replicas' directories. Resume s1 there, write `new`, and checkpoint.
Block host-1's links to the coordinators, and put the copies back on all three replicas. After 5 s resume s1 on host-2,
without allow_rollback, and read it.
Expected: the resume fails, or the read returns `new`. Once the links work again, s1 has `new` without a rollback.
With --control the links are not blocked, so that host-1's heartbeat shows the loss.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.recovery_support import (
    HostSupervisor,
    check_data_without_rollback,
    copy_directories,
    roll_back_directories,
)


def check_stale_snapshot():
    cluster = Cluster(2, proxy_nodes=True)
    with cluster.exclude_host("host-2"):
        cluster.create_idle_session("s1", b"old")
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "host-1 still has a VM"
    copy_directories(cluster)
    cluster.write_disk(cluster.resume_session("s1", host="host-1"), b"new")
    cluster.checkpoint_session("s1")
    for proxy in cluster.hosts["host-1"].proxies:
        proxy.is_blocked = not IS_CONTROL
    roll_back_directories(cluster)
    time.sleep(5)

    response = cluster.send_command("s1", "resume", {"host": "host-2"}, timeout=15)
    content = (
        cluster.call_guest(response.json, "GET", "disk?offset=0&length=3").body if response.status == 200 else None
    )
    figure = f"resume {response.status}; read {content!r}; rollback_count={response.json.get('rollback_count')}"
    check_that(content in (None, b"new"), "the resume fails or has the checkpointed write", figure)
    for proxy in cluster.hosts["host-1"].proxies:
        proxy.is_blocked = False
    HostSupervisor(cluster)
    check_data_without_rollback(cluster, "s1", b"new")
    return figure


run_case(check_stale_snapshot)
