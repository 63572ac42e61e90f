#!/usr/bin/env python3
"""An agent of this release without a log position must not replace a starting VM before the store is checked.

Steps: evict s1 with `old`. Restart the agent while the replicas' replies to it are delayed, resume s1, and copy the
replicas' directories: they have the registration and the starting VM, but no inventory. End the delay, write `new`
and checkpoint. Crash the host and erase its disk. Put the copies back on all replicas, and start them and the agent
while the store fails for 6 s (with --slow: while each GET takes 3 s).
Expected: a read of s1 fails, or returns `new`.
With --control the inventory is committed before the copy. With --healthy-store the store has no fault.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import copy_directories, roll_back_directories


def check_registration():
    cluster = Cluster(1, host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True)
    host = cluster.hosts["host-1"]
    proxies = [proxy for proxy in host.proxies if proxy.source is host]
    cluster.create_idle_session("s1", b"old", memory_bytes=16 << 20, disk_bytes=16 << 20)
    assert wait_until(lambda: not cluster.get_host("host-1")["vm_count"], 10), "the evicted VM still exists"
    incarnation = cluster.get_host("host-1")["incarnation"]
    host.stop_process()
    for proxy in proxies:
        proxy.request_delay = 0.4
    host.start_process()
    assert wait_until(lambda: cluster.get_host("host-1")["incarnation"] != incarnation, 20, 0.01), "no registration"
    time.sleep(4 if "--control" in sys.argv else 0)
    for proxy in proxies:
        proxy.is_blocked, proxy.request_delay = True, 0
    start = start_task(cluster.call_api, "POST", "sessions/s1/resume", {})
    assert cluster.wait_for_state("s1", ["resuming"], 3), f"s1 is not resuming: {cluster.get_session('s1')}"
    copy_directories(cluster)
    for proxy in proxies:
        proxy.is_blocked = False
    cluster.write_disk(start.result().json, b"new")
    cluster.checkpoint_session("s1")
    time.sleep(2)
    host.crash_host()
    host.erase_data()
    if "--slow" in sys.argv:
        cluster.set_store_profile(get_latency="3s")
    elif "--healthy-store" not in sys.argv:
        cluster.set_store_profile(error_probability=1.0)
    roll_back_directories(cluster)
    host.start_process()
    time.sleep(12 if "--slow" in sys.argv else 6)
    cluster.set_store_profile()
    time.sleep(8)
    response = cluster.read_disk("s1", 3, timeout=15)
    check_that(response.status != 200 or response.body == b"new", "s1 has the checkpointed write", response.body)
    is_log_lost = cluster.get_metrics(cluster.coordinators[0]).get("sandplane_log_is_lost")
    return (
        f"read: {response}; rollback_count={cluster.get_session('s1').get('rollback_count')}; log_is_lost={is_log_lost}"
    )


run_case(check_registration)
