#!/usr/bin/env python3
"""A host that reaches the replicas and the store must save its sessions, also if the replicas cannot connect to it.

Steps: host-1 names the cluster's store as `localhost`, and the replicas as `127.0.0.1`. Create a session and write to
it. Block the connections to the host's --advertise-url, restart the replicas one at a time, and drain the host.
Expected: the session is idle within 60 s, as with the same endpoint on all nodes (--control) and with 9804ebf.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, Proxy, check_that, run_case


def check_drain():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    proxy = Proxy(host.port)
    host.stop_process()
    host.set_flag("--advertise-url", proxy.url)
    if "--control" not in sys.argv:
        host.set_flag("--s3-endpoint", f"http://localhost:{cluster.store.port}")
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready"
    session = cluster.create_session("work", b"old")
    cluster.checkpoint_session("work")
    cluster.write_disk(session, b"new")
    proxy.is_blocked = True
    for node in cluster.coordinators:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready"
    cluster.set_draining("host-1", True)
    start_time = time.monotonic()
    is_idle = cluster.wait_for_state("work", ["idle"], 60)
    record = cluster.get_host("host-1")
    figure = f"{cluster.get_session('work')['state']} after {time.monotonic() - start_time:.1f} s"
    check_that(is_idle, "the drain saves the session", figure)
    return f"{figure}; host: {record['state']}, {record['health']}"


run_case(check_drain)
