#!/usr/bin/env python3
"""A key whose revocation has succeeded must open nothing in any cell (cells.md; architecture.md R41).

The fault model includes late messages.
Steps: in a region of two cells, add a tenant's key while the network delays the router's copy of it to cell 2. The call
fails, so the operator revokes the key, which succeeds. The delayed copy then arrives.
Expected: cell 2 refuses the key. With --control the copy arrives before the revocation.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request
from harness.clients_support import HttpProxy
from harness.store_support import IS_CONTROL, SMALL_SIZES, create_tenant, format_key_path, start_region


def check_revocation():
    first, key, release_event = Cluster(1), os.urandom(20).hex(), threading.Event()
    second, key_path = Cluster(1, first_cell=first), format_key_path("acme", key)

    def handle_request(head, _body, forward):
        if head.startswith(f"PUT /v1/{key_path}".encode()):
            release_event.wait(120)
        return forward()

    router = start_region(first, second, [HttpProxy(node.port, handle_request) for node in second.coordinators])

    def call_api(method, path, body=None, token=first.tokens["operator"]):
        return send_request(router.port, method, f"/v1/{path}", token, body, 60)

    create_tenant(call_api, "acme")
    addition = call_api("PUT", key_path, {})
    if IS_CONTROL:
        release_event.set()
        time.sleep(2)
    revocation = call_api("DELETE", key_path)
    assert revocation.status == 204, f"revocation: {revocation}"
    release_event.set()
    time.sleep(2)
    listed_count = str(call_api("GET", "tenants/acme/keys").json).count(key_path[-64:])
    create = call_api("POST", "sessions", {"id": "cell2-work", **SMALL_SIZES}, key)
    check_equal(create.status, 401, "the status of a create with the revoked key")
    return f"add {addition.status}; revoke 204; listed {listed_count} times; create {create.status}"


run_case(check_revocation)
