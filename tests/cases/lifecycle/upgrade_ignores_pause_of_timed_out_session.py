#!/usr/bin/env python3
"""An evict call that is confirmed during a rolling upgrade must cancel the timeout, as it does after the upgrade.

Promise: "A requested eviction or a drain keeps it" (docs/api.md, Expiry), and every confirmed cancellation wins (R42).
Needs RELEASED_PROGRAM, the binary of 0cb8704b.
Steps: the coordinators run this release, and the agent the former one. A session has `delete_on_timeout` and an idle
timeout of 6 s. It is evicted at its timeout, and stays idle, because nothing expires before the switch. Its client
evicts it, as E2B's pause does, and gets 202. Upgrade the agent, and wait for 25 s.
Expected: the session has its data.
With --control the client sends the evict call just after the switch.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness import cluster as cluster_module
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL
from harness.runner import BINARY

DATA = b"acknowledged and saved"


def restart_node(node):
    node.stop_process(signal.SIGTERM)
    node.start_process()
    assert node.wait_until_ready(60), f"{node.name} is not ready after its restart"


def cancel_timeout(cluster):
    response = cluster.send_command("s1", "evict")
    assert response.status == 202 and response.json["state"] == "idle", f"evict: {response}"


def check_pause():
    cluster_module.BINARY = Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1)
    cluster_module.BINARY = BINARY
    for node in cluster.coordinators:
        restart_node(node)
    cluster.create_session("s1", DATA, **SIZES)
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": 6})
    assert cluster.wait_for_state("s1", ["idle"], 30), "s1 is not idle 30 s after its last request"
    if not IS_CONTROL:
        cancel_timeout(cluster)
    restart_node(cluster.hosts["host-1"])
    logs = [node.log_path for node in cluster.coordinators]
    assert wait_until(lambda: any("upgraded version=6" in it.read_text() for it in logs), 30), "no switch after 30 s"
    if IS_CONTROL:
        cancel_timeout(cluster)
    cluster.wait_for_state("s1", ["dead"], 25)
    state = get_state(cluster, "s1")
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={state}"


run_case(check_pause)
