#!/usr/bin/env python3
"""A host whose agent the replicas refused must not expire before that agent can repeat its registration.

Needs RELEASED_PROGRAM, the binary of 9804ebf.
Steps: with the released binary, write `new` to the active session a1 on host-1, and leave s1 `resuming` there. Upgrade
all nodes while the store fails for 15 s (--host-lost-timeout 10s). The agent's requests take 100 ms. A client accepts a
rollback of a1 when the session reports rollback_required. With --delete, s1 is deleted before the outage ends.
Expected: a1 never reports rollback_required, and returns `new`. Its VM and its new agent run all the time.
With --no-upgrade all steps use the present binary, and with --no-delay the requests have no delay.
With --control s1 stays idle.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
from harness import MIB, Cluster, check_equal, check_that, run_case, start_task, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.runner import BINARY

TIMEOUT_FLAGS = "--suspect-timeout 5s --lease-duration 8s --host-lost-timeout 10s"


def check_upgrade():
    if "--no-upgrade" not in sys.argv:
        harness.cluster.BINARY = Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(2, TIMEOUT_FLAGS, NO_CHECKPOINT_FLAGS, proxy_nodes=True)
    host, responses = cluster.hosts["host-1"], []
    for name in ("s1", "a1"):
        cluster.create_idle_session(name, b"old", memory_bytes=MIB, disk_bytes=MIB)
    cluster.write_disk(cluster.resume_session("a1", host="host-1"), b"new")
    host.stop_process()
    if "--control" not in sys.argv:
        start_task(cluster.call_api, "POST", "sessions/s1/resume", {"host": "host-1"})
        assert cluster.wait_for_state("s1", ["resuming"], 3), "s1 is not resuming"
    for node in (*cluster.coordinators, cluster.hosts["host-2"]):
        node.stop_process()
    harness.cluster.BINARY = BINARY
    cluster.set_store_profile(error_probability=1.0)
    for proxy in host.proxies:
        proxy.request_delay = 0.1 if proxy.source is host and "--no-delay" not in sys.argv else 0
    for node in cluster.nodes[1:]:
        node.start_process()

    def accept_offered_rollback():
        wait_until(lambda: cluster.get_session("a1").get("rollback_required"), 60, 0.05)
        responses.append("offered")
        responses.append(cluster.accept_rollback("a1").status)

    start_task(accept_offered_rollback)
    time.sleep(15)
    if "--delete" in sys.argv:
        start_task(cluster.call_api, "DELETE", "sessions/s1")
        time.sleep(0.1)
    cluster.set_store_profile()
    assert host.wait_until_ready(), "host-1 is not ready"
    time.sleep(5)
    check_that(not responses, "a1 never requires a rollback", responses)
    content = cluster.read_disk("a1", 3).body
    check_equal(content, b"new", "the data of a1")
    return f"rollback: {responses}; read {content!r}"


run_case(check_upgrade)
