#!/usr/bin/env python3
"""A restore must leave a failed host also while the leader is a replica that was replaced at a new address.

Steps: replace replica 3 at a new port as runbook.md describes. The hosts keep the old address, which step 3 allows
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
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal
from harness.lifecycle_support import mount_host_disk, stall_disk
from harness.replacement_support import elect_replacement

IS_DISK_FAULT = not {"--store", "--paused"} & set(sys.argv)
MAX_RESUME_SECONDS, RESUME_TIMEOUT = 30 if IS_DISK_FAULT else 5, 100


def check_restore_move():
    cluster = Cluster(3, host_flags="--cache-size 0", proxy_store=True)
    host, replacement = cluster.hosts["host-1"], cluster.coordinators[2]
    if IS_DISK_FAULT:
        mount_host_disk(host, "8G")
    data = os.urandom(MIB)
    with cluster.exclude_host("host-2"), cluster.exclude_host("host-3"):
        cluster.create_idle_session("s1", data)
    elect_replacement(cluster, replacement)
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
