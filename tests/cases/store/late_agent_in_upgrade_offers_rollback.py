#!/usr/bin/env python3
"""An agent that starts late in the upgrade must not cost its sessions their intact writes.

journal/bugs/late-agent-in-upgrade-causes-rollback.md lists this as fixed: such leases end only at --host-lost-timeout.
Needs RELEASED_PROGRAM, the binary of e5be025f. The lease lasts 10 s, or the default of 120 s with --default-lease.
Steps: with that binary, save "old" and write "new". Stop all nodes, install this release, and start the coordinators
and host-2. A client resumes twice a second, and accepts a rollback if one is offered. Start host-1 10 s after the
lease's end.
Expected: no rollback is offered, and the session has "new".
With --control host-1 starts 8 s before the lease's end.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case
from harness.operator_support import install_binary
from harness.store_support import IS_CONTROL, SMALL_SIZES
from harness.upgrade_support import stage_binary

LEASE_SECONDS = 120 if "--default-lease" in sys.argv else 10


def check_late_agent():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(2, "" if LEASE_SECONDS == 120 else f"--suspect-timeout 3s --lease-duration {LEASE_SECONDS}s")
    late_host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", b"old", **SMALL_SIZES)
    cluster.checkpoint_session("s1")
    stage_binary(cluster)
    cluster.write_disk(session, b"new")
    for node in reversed(cluster.nodes[1:]):
        node.stop_process(signal.SIGTERM)
    install_binary(cluster.directory / "sandplane.new")
    start_time, offer_seconds = time.monotonic(), None
    for node in cluster.nodes[1:]:
        if node is not late_host:
            node.start_process()
    while (seconds := time.monotonic() - start_time) < LEASE_SECONDS + (-8 if IS_CONTROL else 10):
        if cluster.send_command("s1", "resume", {}, timeout=1).json.get("code") == "rollback_required":
            offer_seconds = offer_seconds or round(seconds)
            cluster.accept_rollback("s1")
        time.sleep(0.5)
    late_host.start_process()
    assert late_host.wait_until_ready(), "host-1 is not ready"
    check_that(offer_seconds is None, "no rollback is offered", offer_seconds and f"offered after {offer_seconds} s")
    data = cluster.read_disk("s1", 3).body
    check_equal(data, b"new", "the session's data")
    return f"rollback offered after {offer_seconds} s; data {data!r}"


run_case(check_late_agent)
