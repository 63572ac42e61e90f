#!/usr/bin/env python3
"""A resume that names no host must not wait for an abandoned restore on a host without the store.

Steps: evict a session, and block all data between host-2 and the store. Send a resume that is pinned to host-2, whose
client gives up after 2 s. Then send a resume without a host.
Expected: it succeeds within 15 s, on host-1. --control sends no pinned resume.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case

IS_CONTROL = "--control" in sys.argv


def check_unpinned_resume():
    cluster = Cluster(2, host_flags="--cache-size 0", proxy_store=True)
    cluster.create_idle_session("s", b"data")
    cluster.hosts["host-2"].store_proxy.is_blocked = True
    if not IS_CONTROL:
        response = cluster.send_command("s", "resume", {"host": "host-2"}, timeout=2)
        assert response.status != 200, "the restore succeeded without the store"
    response = cluster.send_command("s", "resume", {}, timeout=15)
    check_that(response.status == 200, "the resume without a host succeeds", response)
    session = cluster.get_session("s")
    return f"after {response.elapsed:.1f} s the session is {session['state']} on {session['host']}"


run_case(check_unpinned_resume)
