#!/usr/bin/env python3
"""A late copy must not undo a confirmed change of a tag (architecture.md R41; cells.md: Limits).

Steps: in a region of two cells, build 2 of a template takes the tag `default`, while the network delays its
registration in cell 2 until `template build` has failed. The operator moves the tag back to build 1, which succeeds.
The delayed registration then arrives, and five sessions are created in cell 2.
Expected: they start from build 1. With --control the registration arrives before the tag is moved.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case, wait_until
from harness.clients_support import HttpProxy
from harness.region_support import IS_CONTROL, Region, describe_result, join_urls


def check_late_registration():
    region = Region(1)
    second = region.start_cluster()
    release_event, arrival_event = threading.Event(), threading.Event()

    def handle_request(head, _body, forward):
        if not head.startswith(b"POST /v1/templates "):
            return forward()
        release_event.wait(120)
        response = forward()
        arrival_event.set()
        return response

    def release_registration():
        release_event.set()
        assert arrival_event.wait(30), "no registration has reached cell 2"

    proxies = [HttpProxy(node.port, handle_request) for node in second.coordinators]
    result = region.run_cli("cell", "add", join_urls(proxies), *second.store_arguments)
    assert result.returncode == 0, describe_result(result)
    release_event.set()
    region.build_template("app:stable", b"build-1")
    release_event.clear()
    arrival_event.clear()
    result = region.try_template_build("app", b"build-2", "--timeout", "3s")
    assert result.returncode == 3, describe_result(result)
    if IS_CONTROL:
        release_registration()
    listing = region.call_api("GET", "templates").json
    upload_id = next(build["upload_id"] for build in listing["templates"] if "stable" in build["tags"])
    body = {"tags": {"default": upload_id}, "generation": listing["generation"]}
    response = region.call_api("POST", "templates/app/tags", body)
    assert response.status == 200, f"tag request: {response}"
    release_registration()

    disks = []
    for index in range(5):
        response = region.call_api("POST", "sessions", {"id": f"cell2-{index}", "template": "app"})
        assert response.status == 201, f"create: {response}"
        disks.append(region.read_disk(f"cell2-{index}", 7).body)
        time.sleep(0.2)
    check_equal(disks, [b"build-1"] * 5, "the builds of the sessions in cell 2")

    def has_expected_tag():
        builds = region.call_api("GET", "templates", cell=2).json["templates"]
        return any(build["upload_id"] == upload_id and "default" in build["tags"] for build in builds)

    print(f"cell 2 has the tag of cell 1 within 10 s: {bool(wait_until(has_expected_tag, 10))}")


run_case(check_late_registration)
