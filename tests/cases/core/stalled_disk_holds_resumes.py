#!/usr/bin/env python3
"""An unpinned resume must leave a host whose disk is stalled while other hosts are healthy and empty.

Steps: with three hosts and default timeouts, evict three sessions from host-1. Freeze host-1's file system, so that
every write to it blocks, and resume the sessions without naming a host. Needs root, a loop device and fsfreeze.
Expected: each resume answers 200 within 30 s, and its binding returns the saved data.
With --control the file system is not frozen.
"""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, map_concurrently, run_case, wait_until
from harness.lifecycle_support import mount_host_disk, stall_disk

RESUME_TIMEOUT_SECONDS = 30
SESSION_IDS = ["s1", "s2", "s3"]


def check_stalled_disk():
    cluster = Cluster(3)
    host = cluster.hosts["host-1"]
    mount_host_disk(host)
    with cluster.exclude_host("host-2"), cluster.exclude_host("host-3"):
        for session_id in SESSION_IDS:
            cluster.create_idle_session(session_id, b"saved", memory_bytes=16 * MIB, disk_bytes=16 * MIB)
    assert wait_until(lambda: cluster.get_host(host.name)["vm_count"] == 0, 10), "host-1 still has VMs"
    assert wait_until(lambda: cluster.get_host(host.name)["health"] == "healthy", 10), "host-1 is not healthy"

    def resume_session(session_id):
        return cluster.send_command(session_id, "resume", {}, timeout=RESUME_TIMEOUT_SECONDS)

    with contextlib.nullcontext() if "--control" in sys.argv else stall_disk(host):
        responses = map_concurrently(resume_session, SESSION_IDS)
        for session_id, response in zip(SESSION_IDS, responses, strict=False):
            session = cluster.get_session(session_id)
            detail = f"{response.status} after {response.elapsed:.1f} s; {session['state']} on {session['host']}"
            if check_that(response.status == 200, f"resume {session_id}", detail):
                check_equal(cluster.read_disk(session_id, 5, timeout=5).body, b"saved", f"data of {session_id}")
        print("host-1:", cluster.get_host(host.name))
    blocked_count = sum(response.status != 200 for response in responses)
    return f"{blocked_count} of 3 resumes got no binding within {RESUME_TIMEOUT_SECONDS} s"


run_case(check_stalled_disk, host_options=["no_peer_reads"])
