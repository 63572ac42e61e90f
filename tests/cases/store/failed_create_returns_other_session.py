#!/usr/bin/env python3
"""201 means that this request's session was created; another body gives 409 (api.md#creating-a-session).

Steps: delay the leader's messages to one follower by about 0.6 s, and send that follower a create from a damaged
template. The create fails on the host. Meanwhile another caller creates the id without a template and with other
`metadata`. Repeat this up to ATTEMPT_COUNT times, because the follower must apply both creates before its handler runs.
Expected: the first create never succeeds. With --control nothing is delayed.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.data_support import invert_bytes
from harness.store_support import IS_CONTROL, SMALL_SIZES, build_small_template

ATTEMPT_COUNT = 25


def race_creates(cluster, session_id):
    """Return the response to the create that fails."""
    leader = cluster.get_leader()
    follower = next(node for node in cluster.coordinators if node is not leader)
    proxy = next(it for it in follower.proxies if it.source is leader)

    def call_leader(method, path, body=None):
        return cluster.call_api(method, path, body, coordinator=leader)

    proxy.is_blocked = not IS_CONTROL
    # An unrelated command, whose delayed message keeps the leader from sending the next ones separately.
    call_leader("PUT", f"tenants/{session_id}", {"quotas": {}, "generation": 0})
    body = {"id": session_id, "template": "base", "metadata": {"owner": "first"}}
    create = start_task(cluster.call_api, "POST", "sessions", body, 30, follower)
    wait_until(lambda: call_leader("GET", f"sessions/{session_id}").status == 200, 1, 0.005)
    wait_until(lambda: call_leader("GET", f"sessions/{session_id}").status == 404, 10, 0.02)
    call_leader("POST", "sessions", {"id": session_id, "metadata": {"owner": "second"}, **SMALL_SIZES})
    proxy.is_blocked = False
    return create.result()


def check_creates():
    cluster = Cluster(1, proxy_nodes=True)
    build_small_template(cluster, "base", b"base")
    for path in cluster.list_objects("templates%2Fbase"):
        invert_bytes(path, path.stat().st_size // 2)
    for attempt in range(1, ATTEMPT_COUNT + 1):
        response = race_creates(cluster, f"s{attempt}")
        if response.status in (200, 201):
            break
        time.sleep(1)
    session = response.json
    figure = (
        f"attempt {attempt}: {response.status}, template {session.get('template')}, metadata {session.get('metadata')}"
    )
    check_that(response.status not in (200, 201), "the failed create gets an error", figure)
    return figure


run_case(check_creates)
