#!/usr/bin/env python3
"""A quorum outage that is shorter than the lease must not delete a session whose client keeps sending requests.

Promise: guest requests are activity, and `delete_on_timeout` deletes a session only after its idle timeout
(docs/api.md). Without a quorum the API gives 503, and nothing is lost (docs/concepts.md, Availability).
Steps: the lease is the default of 120 s, so the VM never freezes. A session has `delete_on_timeout` and an idle timeout
of 15 s. Its client reads through a coordinator, and sends the next request 5 s after each response or error. Two
coordinators are killed, and started again after 20 s, at the start of such an interval.
Expected: the client's first request after the outage returns the data.
With --control the outage lasts 5 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case

DATA = b"acknowledged and saved"
IDLE_SECONDS, REQUEST_INTERVAL_SECONDS = 15, 5
OUTAGE_SECONDS = 5 if "--control" in sys.argv else 20


def check_outage_keeps_session():
    cluster = Cluster(1)
    cluster.create_session("s1", DATA, memory_bytes=MIB, disk_bytes=MIB)
    settings = {"idle-timeout": {"seconds": IDLE_SECONDS}, "expiry": {"expiry": {"delete_on_timeout": True}}}
    for route, body in settings.items():
        response = cluster.send_command("s1", route, body)
        assert response.status == 200, f"{route}: {response}"
    assert cluster.read_disk("s1", len(DATA)).body == DATA, "the read before the outage has failed"
    leader = cluster.get_leader()
    stopped_nodes = [leader, next(node for node in cluster.coordinators if node is not leader)]
    for node in stopped_nodes:
        node.stop_process()
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        time.sleep(REQUEST_INTERVAL_SECONDS)
        response = cluster.read_disk("s1", len(DATA))
        assert response.status == 503, f"a read without a quorum: {response}"
        print(f"during the outage: {response}")
    for node in stopped_nodes:
        node.start_process()
    for _ in range(10):
        time.sleep(REQUEST_INTERVAL_SECONDS)
        response = cluster.read_disk("s1", len(DATA))
        if response.status != 503:
            break
    assert "lease expired" not in cluster.hosts["host-1"].log_path.read_text(), "the VM was frozen"
    check_equal((response.status, response.body), (200, DATA), "the first read after the outage")
    session = cluster.get_session("s1")
    return f"state={session['state']} dead_reason={session['dead_reason']}"


run_case(check_outage_keeps_session)
