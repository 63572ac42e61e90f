#!/usr/bin/env python3
"""A restore must leave a failed host also while the leader is a replica that was replaced at a new address.

Steps: replace replica 3 at a new port as operations.md describes. The hosts keep the old address, which step 3 allows
until their next restart. Restart leaders until the replacement leads. Evict a session, stall the disk of its last host,
and resume it without naming a host. Needs root and a loop device.
Expected: the resume succeeds on another host within 30 s.
With --control the replacement has the old address. --store cuts the host off from the store instead, and --paused stops
its agent; the bound is then 5 s, which is below suspect_timeout.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal
from harness.lifecycle_support import mount_host_disk, stall_disk
from harness.network import allocate_port

IS_DISK_FAULT = not {"--store", "--paused"} & set(sys.argv)
MAX_RESUME_SECONDS, RESUME_TIMEOUT = 30 if IS_DISK_FAULT else 5, 100


def restart_replica(node):
    node.stop_process(signal.SIGTERM)
    node.start_process()
    assert node.wait_until_ready(), f"{node.name} is not ready after its restart"


def replace_replica(cluster, node):
    node.stop_process()
    node.erase_data()
    if "--control" not in sys.argv:
        node.port = allocate_port()
        node.url = f"http://127.0.0.1:{node.port}"
        node.set_flag("--listen", f"127.0.0.1:{node.port}")
    time.sleep(2)
    leader = cluster.get_leader()
    for replica in cluster.coordinators:
        replica.set_flag("--coordinators", ",".join(peer.url for peer in cluster.coordinators))
    node.start_process()
    for peer in sorted((it for it in cluster.coordinators if it is not node), key=lambda it: it is leader):
        restart_replica(peer)
    assert node.wait_until_ready(), "the replacement is not ready"


def check_restore_move():
    cluster = Cluster(3, host_flags="--cache-size 0", proxy_store=True)
    host, replacement = cluster.hosts["host-1"], cluster.coordinators[2]
    if IS_DISK_FAULT:
        mount_host_disk(host, "8G")
    data = os.urandom(MIB)
    with cluster.exclude_host("host-2"), cluster.exclude_host("host-3"):
        cluster.create_idle_session("s1", data)
    replace_replica(cluster, replacement)
    for _ in range(20):
        if (leader := cluster.get_leader()) is replacement:
            break
        restart_replica(leader)
    time.sleep(6)
    assert cluster.get_leader() is replacement, "the replacement does not lead"
    with contextlib.ExitStack() as stack:
        if IS_DISK_FAULT:
            stack.enter_context(stall_disk(host))
        elif "--store" in sys.argv:
            host.store_proxy.is_blocked = True
        else:
            send_signal(host.process.pid, signal.SIGSTOP)
        response = cluster.send_command("s1", "resume", {}, timeout=RESUME_TIMEOUT)
        session = cluster.get_session("s1")
        print([(it["id"], it["state"], it["health"]) for it in cluster.call_api("GET", "hosts").json["hosts"]])
        print("fleet status exits with", cluster.run_cli("fleet", "status").returncode)
    is_moved = response.status == 200 and response.elapsed < MAX_RESUME_SECONDS
    check_that(is_moved, f"the resume succeeds within {MAX_RESUME_SECONDS} s", response)
    return f"resume gave {response.status} after {response.elapsed:.1f} s; {session['state']} on {session['host']}"


run_case(check_restore_move, 240)
