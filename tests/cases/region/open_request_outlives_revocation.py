#!/usr/bin/env python3
"""A key opens nothing after a revocation's reply, and its binding tokens last only until the next eviction (deploy.md:
Keys).

Steps: a key sends the head of a resume, and holds back the end of its body. The key is revoked, the session is evicted,
and another key writes to it. Then the body ends.
Expected: 401, and no binding. With --control the head too is sent after the revocation.
"""

import http.client
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Endpoint, hash_key


def check_open_request():
    cluster = Cluster(1)
    api = Endpoint(cluster, cluster.coordinators[0])
    revoked_key, other_key = api.create_tenant("acme"), api.create_key("acme")
    assert api.call_api("POST", "sessions", {"id": "s1", **SMALL_SIZES}, other_key).status == 201
    connection = http.client.HTTPConnection("127.0.0.1", api.node.port, timeout=30)

    def send_head():
        connection.putrequest("POST", "/v1/sessions/s1/resume")
        connection.putheader("Authorization", f"Bearer {revoked_key}")
        connection.putheader("Content-Length", "2")
        connection.endheaders(b"{")
        time.sleep(1)

    if not IS_CONTROL:
        send_head()
    assert api.call_api("DELETE", f"tenants/acme/keys/{hash_key(revoked_key)}").status == 204
    cluster.evict_session("acme~s1")
    assert api.call_api("PUT", "sessions/s1/guest/disk?offset=0", b"later secret", other_key).status == 200
    if IS_CONTROL:
        send_head()
    connection.send(b"}")
    response = connection.getresponse()
    session = json.loads(response.read())
    data = session.get("binding") and cluster.call_guest(session, "GET", "disk?offset=0&length=12")
    check_that(response.status == 401, "the revoked key gets 401", f"{response.status}; its binding reads {data}")


run_case(check_open_request)
