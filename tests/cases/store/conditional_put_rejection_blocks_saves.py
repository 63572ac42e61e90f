#!/usr/bin/env python3
"""The store needs only PutObject, ranged GetObject, ListObjectsV2 and a delete (storage.md#the-s3-service).

Steps: run a session, and then put a proxy before the replicas' store that answers each PUT with `If-None-Match` with
501 NotImplemented, as some S3 services do. Write to the session, checkpoint it, and create another.
Expected: both succeed, or the replicas are not ready.
With --control the proxy ignores the header instead.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task
from harness.clients_support import HttpProxy
from harness.recovery_support import get_problems
from harness.store_support import IS_CONTROL, SMALL_SIZES, remove_signed_header, restart_node

ERROR = b"<Error><Code>NotImplemented</Code><Message>A header is not implemented</Message></Error>"
REJECTION = b"HTTP/1.1 501 Not Implemented\r\nContent-Length: %d\r\n\r\n%s" % (len(ERROR), ERROR)


def check_saves():
    cluster = Cluster(1)
    session = cluster.create_session("s1", **SMALL_SIZES)

    def handle_request(head, body, forward):
        if not re.search(rb"(?im)^if-none-match:", head):
            return forward()
        if IS_CONTROL:
            return proxy.forward_request(remove_signed_header(head, b"if-none-match", cluster.tokens["s3"]), body)
        return REJECTION

    proxy = HttpProxy(cluster.store.port, handle_request)
    for node in cluster.coordinators:
        restart_node(node, proxy.url)
    cluster.write_disk(session, b"data")
    checkpoint = start_task(cluster.send_command, "s1", "checkpoint", timeout=40)
    create = cluster.call_api("POST", "sessions", {"id": "s2", **SMALL_SIZES})
    statuses = (checkpoint.result().status, create.status)
    is_ready = all(node.wait_until_ready(1) for node in cluster.coordinators)
    check_that(statuses == (200, 201) or not is_ready, "the checkpoint and the create succeed", statuses)
    return f"checkpoint and create {statuses}; ready: {is_ready}; problems: {get_problems(cluster)}"


run_case(check_saves)
