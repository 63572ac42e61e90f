#!/usr/bin/env python3
"""A retention must not end during an outage of the store or of all hosts, in which no resume can succeed.

Promise: a session expires only if it could have been used for its whole timeout or retention (R42).
Steps: an idle session has a retention of 15 s. Kill the only agent. The client's resume gets 503, and the outage ends
25 s later. With --store kill the store instead, while only a drained host has the session cached; the client then
sends no request until the outage has ended.
Expected: its next read returns the data.
With --control two coordinators are killed instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, wait_until
from harness.operations_support import SIZES, get_state, require_command
from harness.operator_support import IS_CONTROL

DATA = b"acknowledged and saved"
RETENTION_SECONDS, OUTAGE_SECONDS = 15, 25
IS_STORE_OUTAGE = "--store" in sys.argv


def check_outage():
    cluster = Cluster(2 if IS_STORE_OUTAGE else 1, "--suspect-timeout 3s", "--no-peer-reads")
    host_name = cluster.create_idle_session("s1", DATA, **SIZES)["host"]
    if IS_STORE_OUTAGE:
        cluster.set_draining(host_name, True)
    require_command(cluster, "s1", "expiry", {"expiry": {"retention_seconds": RETENTION_SECONDS}})
    stopped_nodes = [cluster.store] if IS_STORE_OUTAGE else [cluster.hosts[host_name]]
    stopped_nodes = cluster.coordinators[1:] if IS_CONTROL else stopped_nodes
    for node in stopped_nodes:
        node.stop_process()
    time.sleep(5)
    if not IS_STORE_OUTAGE:
        response = cluster.send_command("s1", "resume", {})
        assert response.status == 503, f"the resume during the outage: {response}"
    time.sleep(OUTAGE_SECONDS)
    state = get_state(cluster, "s1")
    for node in stopped_nodes:
        node.start_process()
    time.sleep(3)
    response = wait_until(lambda: (it := cluster.read_disk("s1", len(DATA))).status not in (0, 503) and [it], 40)
    check_equal(response and response[0].body, DATA, "the first read after the outage")
    return f"state={state} at the end of the outage"


run_case(check_outage)
