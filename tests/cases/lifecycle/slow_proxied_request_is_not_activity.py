#!/usr/bin/env python3
"""A guest request through a coordinator must count as activity while its body arrives.

Promise: guest requests are activity, and `delete_on_timeout` deletes a session only after its idle timeout
(docs/api.md).
Steps: no node has a fault. A session has `delete_on_timeout` and an idle timeout of 5 s. Its client writes 60 KiB
through a coordinator, at 6 KiB a second.
Expected: the write returns 200, and the session has its data.
With --control the body has 70 KiB, which the coordinator forwards without copying it first.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, send_request

DATA = b"acknowledged and saved"
BODY_KIB = 70 if "--control" in sys.argv else 60


def iterate_body_chunks():
    for _ in range(BODY_KIB):
        time.sleep(1 / 6)
        yield b"x" * 1024


def check_slow_request():
    cluster = Cluster(1)
    cluster.create_session("s1", DATA, memory_bytes=MIB, disk_bytes=MIB)
    settings = {"idle-timeout": {"seconds": 5}, "expiry": {"expiry": {"delete_on_timeout": True}}}
    for route, body in settings.items():
        response = cluster.send_command("s1", route, body)
        assert response.status == 200, f"{route}: {response}"
    port, path = cluster.coordinators[0].port, "/v1/sessions/s1/guest/disk?offset=4096"
    headers = {"Content-Length": BODY_KIB * 1024}
    response = send_request(port, "PUT", path, cluster.tokens["client"], iterate_body_chunks(), 30, headers)
    check_equal(response.status, 200, f"the write {response}")
    check_equal(cluster.read_disk("s1", len(DATA)).body, DATA, "the data")
    session = cluster.get_session("s1")
    return f"state={session['state']} dead_reason={session['dead_reason']}"


run_case(check_slow_request)
