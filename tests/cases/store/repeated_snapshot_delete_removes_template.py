#!/usr/bin/env python3
"""A delete of one name and its repeat must not remove two different things (api.md: repeat a request after a lost
reply).

Steps: a tenant saves the snapshot `tools`, and the operator later builds the tenant's private template `tools`, which
hides it. The tenant sends `DELETE /templates/tools`, E2B's `delete_snapshot`, to the adapter, and repeats it as after a
lost reply.
Expected: the template or the snapshot remains. With --control the template has another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_request
from harness.store_support import IS_CONTROL, build_small_template, call_adapter, create_tenant, start_adapter


def check_delete():
    cluster = Cluster(1)
    key = create_tenant(cluster.call_api, "acme")
    adapter = start_adapter(cluster, "--gateway-key-file", cluster.get_token_path("operator"))
    template_name = "other" if IS_CONTROL else "tools"

    def call_api(method, path, body=None):
        return send_request(cluster.coordinators[0].port, method, f"/v1/{path}", key, body, 30)

    build_small_template(cluster, "base", b"base")
    assert call_api("POST", "sessions", {"id": "work", "template": "base"}).status == 201, "no session"
    assert call_api("PUT", "sessions/work/guest/disk?offset=0", b"snapshot").status == 200, "no write"
    assert call_api("POST", "sessions/work/snapshots", {"name": "tools"}).status == 201, "no snapshot"
    assert call_api("DELETE", "sessions/work").status == 204, "the session is not deleted"
    build_small_template(cluster, template_name, b"template", "--tenant", "acme")
    steps = []
    for _ in range(2):
        status = call_adapter(adapter, f"e2b_{key}", "DELETE", "/templates/tools").status
        has_snapshot = call_api("GET", "snapshots/tools").status == 200
        builds = call_api("GET", "templates").json["templates"]
        has_template = any(build["name"] == template_name and build["tags"] for build in builds)
        steps.append(f"{status}: {has_snapshot=} {has_template=}")
    check_that(has_snapshot or has_template, "the template or the snapshot remains", steps)
    return "; ".join(steps)


run_case(check_delete)
