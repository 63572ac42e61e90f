#!/usr/bin/env python3
"""Verifications whose reads keep failing must not prevent that of another session.

Steps: evict nine sessions. Answer the coordinators' reads of the objects of eight with 403, as a bucket policy or a
lost encryption key does, and request their verification. Then verify the ninth, whose objects are readable.
Expected: its verification ends within 20 s, with `intact`. --control denies and verifies only two sessions.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, map_concurrently, run_case
from harness.clients_support import use_store_proxy

IS_CONTROL = "--control" in sys.argv
DENIED_IDS = [f"denied-{index}" for index in range(2 if IS_CONTROL else 8)]
ERROR_BODY = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"


def deny_reads(head, _body, forward):
    if re.match(rb"GET [^ ?]*/denied-", head):
        return b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (len(ERROR_BODY), ERROR_BODY)
    return forward()


def check_verification():
    cluster = Cluster(1)
    for node in cluster.coordinators:
        use_store_proxy(cluster, node, deny_reads)
    for session_id in [*DENIED_IDS, "readable"]:
        cluster.create_idle_session(session_id, b"data", memory_bytes=MIB, disk_bytes=MIB)
    responses = map_concurrently(lambda name: cluster.send_command(name, "verify", {}, timeout=3), DENIED_IDS)
    assert all(response.status != 200 for response in responses), f"a denied read succeeded: {responses}"
    response = cluster.send_command("readable", "verify", {}, timeout=20)
    integrity = cluster.get_session("readable")["saved_snapshot"]["integrity"]
    check_equal((response.status, integrity), (200, "intact"), "status and integrity of the readable session")
    return f"status {response.status} after {response.elapsed:.1f} s; integrity is {integrity}"


run_case(check_verification)
