#!/usr/bin/env python3
"""A new tenant must see nothing of a deleted one (deploy.md: Names and isolation).

Steps: on one cluster, tenant acme has a private template and a session. Both are deleted, and then the tenant. The
operator tries to create acme again, and to add a key to it. A tenant with another name then lists templates and
sessions, and tags any build that it sees.
Expected: the name and the key are refused. The other tenant's lists are empty, the former session is 404, and it can
use that id. With --control the former name is not tried.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Endpoint, describe_result, hash_key


def check_recreated_tenant():
    cluster = Cluster(1)
    api = Endpoint(cluster, cluster.coordinators[0])
    former_key = api.create_tenant("acme")
    api.build_template("app", b"former secret", "--tenant", "acme")
    assert api.call_api("POST", "sessions", {"id": "s1", **SMALL_SIZES}, former_key).status == 201
    assert api.call_api("DELETE", "sessions/s1", token=former_key).status == 204
    for arguments, token in ((("template", "delete", "app"), former_key), (("tenant", "delete", "acme"), None)):
        result = api.run_cli(*arguments, token=token)
        assert result.returncode == 0, describe_result(result)

    if not IS_CONTROL:
        response = api.call_api("PUT", "tenants/acme", {"generation": 0})
        check_that(response.status == 409, "the name of the deleted tenant is refused", response)
        response = api.call_api("PUT", f"tenants/acme/keys/{hash_key('0' * 40)}", {})
        check_that(response.status == 404, "a key of the deleted tenant is refused", response)
    key = api.create_tenant("other")
    listing = api.call_api("GET", "templates", token=key).json
    check_equal([build["name"] for build in listing["templates"]], [], "templates of the new tenant")
    for build in listing["templates"]:
        body = {"tags": {"default": build["upload_id"]}, "generation": listing["generation"]}
        api.call_api("POST", f"templates/{build['name']}/tags", body, key)
        api.call_api("POST", "sessions", {"id": "reader", "template": build["name"]}, key)
        response = api.read_disk("reader", 13, key)
        check_that(response.body != b"former secret", "it cannot read the former tenant's template", response)
    sessions = api.call_api("GET", "sessions", token=key).json["sessions"]
    check_equal([session["id"] for session in sessions if session["id"] != "reader"], [], "sessions of the new tenant")
    response = api.call_api("GET", "sessions/s1/history", token=key)
    check_that(response.status == 404, "the history of the former session is 404", response)
    response = api.call_api("POST", "sessions", {"id": "s1", **SMALL_SIZES}, key)
    check_that(response.status == 201, "it can create s1", response)


run_case(check_recreated_tenant)
