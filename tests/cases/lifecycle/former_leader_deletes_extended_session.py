#!/usr/bin/env python3
"""A timeout that is extended with 200 during a rolling upgrade must hold when a replica of the former release leads.

Promise: every confirmed extension wins (R42), and "the same steps undo the upgrade" (docs/runbook.md).
Needs RELEASED_PROGRAM, the binary of 0cb8704b.
Steps: upgrade the coordinators. A session has `delete_on_timeout` and an idle timeout of 3 s. It is evicted at its
timeout, and stays idle, because this release lets nothing expire before the switch. 5 s later its client sets the idle
timeout to an hour, and gets 200. Undo the upgrade, one coordinator at a time.
Expected: the update is refused, or the session has its data.
With --control the upgrade is completed instead of undone.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness import cluster as cluster_module
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL
from harness.runner import BINARY

DATA = b"acknowledged and saved"
FORMER_BINARY = Path(os.environ["RELEASED_PROGRAM"])


def restart_nodes(nodes, binary):
    cluster_module.BINARY = binary
    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(60), f"{node.name} is not ready after its restart"


def check_extension():
    cluster_module.BINARY = FORMER_BINARY
    cluster = Cluster(1)
    restart_nodes(cluster.coordinators, BINARY)
    cluster.create_session("s1", DATA, **SIZES)
    require_command(cluster, "s1", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "s1", "idle-timeout", {"seconds": 3})
    assert cluster.wait_for_state("s1", ["idle", "dead"], 30), "s1 is not evicted 30 s after its last request"
    time.sleep(5)
    update = cluster.send_command("s1", "idle-timeout", {"seconds": 3600})
    if 400 <= update.status < 500:
        return f"the update is refused: {update}"
    assert update.status == 200, f"idle-timeout: {update}"
    update_time = time.monotonic()
    if IS_CONTROL:
        restart_nodes(cluster.hosts.values(), BINARY)
    else:
        restart_nodes(cluster.coordinators, FORMER_BINARY)
    cluster.wait_for_state("s1", ["dead"], 15)
    state, seconds = get_state(cluster, "s1"), time.monotonic() - update_time
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    return f"state={state} {seconds:.0f} s after the idle timeout was set to 3600 s"


run_case(check_extension)
