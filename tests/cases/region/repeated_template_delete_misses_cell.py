#!/usr/bin/env python3
"""A repeat must finish a change of tags that missed a cell (cells.md: Requests to a router, "repeat it").

Steps: while the replicas of cell 2 are down, a tenant runs `template delete` for its private template `old`, and moves
the tag of its template `app` with an HTTP request. Both fail with an unknown outcome. The replicas return, and the
tenant, which cannot run `cell sync`, repeats both unchanged.
Expected: in both cells `old` is gone, and new sessions start from the new build of `app`.
With --control no cell is down.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, run_case
from harness.region_support import IS_CONTROL, Region, describe_result


def check_repeated_tag_changes():
    region = Region(2)
    key = region.create_tenant("acme")
    for name, content in (("old", b"deleted"), ("app", b"build-1"), ("app:next", b"build-2")):
        region.build_template(name, content, "--tenant", "acme")
    if not IS_CONTROL:
        region.stop_cell(2)
    command = ("template", "delete", "old", "--timeout", "5s")
    print(f"template delete: {describe_result(region.run_cli(*command, token=key))}")
    listing = region.call_api("GET", "templates", token=key).json
    upload_id = next(build["upload_id"] for build in listing["templates"] if "next" in build["tags"])
    body = {"tags": {"default": upload_id}, "generation": listing["generation"]}
    response = region.call_api("POST", "templates/app/tags", body, key)
    print(f"tag request: {response}")
    assert response.status == (200 if IS_CONTROL else 503), response
    if not IS_CONTROL:
        region.restart_cell(2)
    print(f"repeated template delete: {describe_result(region.run_cli(*command, token=key))}")
    print(f"repeated tag request: {region.call_api('POST', 'templates/app/tags', body, key)}")
    for cell in (1, 2):
        response = region.call_api("POST", "sessions", {"id": f"cell{cell}-old", "template": "old"}, key)
        check_equal(response.status, 404, f"status of a create from the deleted template in cell {cell}")
        assert region.call_api("POST", "sessions", {"id": f"cell{cell}-app", "template": "app"}, key).status == 201
        check_equal(region.read_disk(f"cell{cell}-app", 7, key).body, b"build-2", f"build of app in cell {cell}")


run_case(check_repeated_tag_changes)
