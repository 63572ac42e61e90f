#!/usr/bin/env python3
"""A pack that reaches the store after its deleted session's record was removed must still be collected.

Steps: with --deleted-retention 2s and --sweep-interval 2s, delay the PUT of a checkpoint's pack in the network.
Delete the session, wait until it reads as 404, and deliver the PUT.
Expected: no object of the session remains after 30 s, which is 15 sweeps.
With --control the PUT is delivered directly after the delete, and --deleted-retention is 1h.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case, start_task, wait_until
from harness.clients_support import S3Cluster, use_store_proxy

IS_CONTROL = "--control" in sys.argv


def check_late_put():
    cluster = S3Cluster(1, f"--sweep-interval 2s --deleted-retention {'1h' if IS_CONTROL else '2s'}")
    is_held, is_released, is_stored = threading.Event(), threading.Event(), threading.Event()

    def delay_packs(head, _body, forward):
        if not (head.startswith(b"PUT") and b".pack" in head):
            return forward()
        is_held.set()
        is_released.wait(90)
        response = forward()
        if response.startswith(b"HTTP/1.1 200"):
            is_stored.set()
        return response

    use_store_proxy(cluster, cluster.hosts["host-1"], delay_packs)
    cluster.create_session("s1", os.urandom(8192))
    start_task(cluster.send_command, "s1", "checkpoint")
    assert is_held.wait(20), "the checkpoint sent no pack"
    assert cluster.call_api("DELETE", "sessions/s1").status == 204

    def is_removed():
        return cluster.call_api("GET", "sessions/s1").status == 404

    assert IS_CONTROL or wait_until(is_removed, 40), "the record was not removed"
    is_released.set()
    assert is_stored.wait(20), "the store did not accept the delayed PUT"
    time.sleep(1)

    def list_remaining():
        return [key for key in cluster.list_keys() if "/sessions/s1/" in key]

    wait_until(lambda: not list_remaining(), 30, 0.5)
    check_equal(list_remaining(), [], "objects of the deleted session")
    return f"{len(list_remaining())} objects remain; fleet verify exits with {cluster.verify_fleet().returncode}"


run_case(check_late_put)
