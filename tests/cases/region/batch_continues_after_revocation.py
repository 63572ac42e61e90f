#!/usr/bin/env python3
"""After a revocation's reply, the key's open requests fail too (deploy.md: Keys; architecture.md R41), and each item
of a batch has the checks of its single request (api.md: Batches).

Steps: a tenant has 1,000 saved sessions, and the store takes 200 ms for a PUT. Its key sends one batch that deletes
them all. Once the first is deleted, the operator revokes the key, and counts the sessions after the reply.
Expected: the items that have not started by then delete nothing, so at least half of those sessions remain.
With --control the key sends the deletes as single requests, 32 at a time.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.region_support import IS_CONTROL, SMALL_SIZES, Endpoint, hash_key

SESSION_IDS = [f"work-{index}" for index in range(1000)]


def check_batch():
    cluster = Cluster(1)
    api = Endpoint(cluster, cluster.get_leader())
    key = api.create_tenant("acme")
    assert api.call_api("POST", "sessions", {"id": "parent", **SMALL_SIZES}, key).status == 201
    response = api.call_api("POST", "sessions/parent/fork", {"ids": SESSION_IDS, "idle": True}, key)
    assert response.status == 201, f"fork: {response}"
    cluster.set_store_profile(put_latency="200ms")

    def count_sessions():
        return api.call_api("GET", "tenants/acme").json["usage"]["sessions"] - 1

    def delete_sessions():
        if IS_CONTROL:
            with ThreadPoolExecutor(32) as pool:
                return list(pool.map(lambda it: api.call_api("DELETE", f"sessions/{it}", token=key), SESSION_IDS))[-1]
        return api.call_api("POST", "batch/delete-sessions", {"items": [{"id": it} for it in SESSION_IDS]}, key, 120)

    task = start_task(delete_sessions)
    assert wait_until(lambda: count_sessions() < len(SESSION_IDS), 30, 0.01), "no session is deleted after 30 s"
    response = api.call_api("DELETE", f"tenants/acme/keys/{hash_key(key)}")
    assert response.status == 204, f"revocation: {response}"
    count_at_reply, reply_time = count_sessions(), time.monotonic()
    assert count_at_reply >= 300, f"only {count_at_reply} sessions remain at the revocation's reply"
    print(f"{task.result()}, {time.monotonic() - reply_time:.1f} s after the revocation's reply")
    final_count = count_sessions()
    check_that(final_count >= count_at_reply / 2, "the revoked key starts no further delete")
    return f"{count_at_reply} sessions at the revocation's reply, and {final_count} at the end"


run_case(check_batch)
