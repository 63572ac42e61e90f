#!/usr/bin/env python3
"""A tenant's change of its own tags must not block the region (cells.md: "A tag can move only to a build that every
cell has"; deploy.md: Names and isolation).

Steps: a tenant has a session of build 1 of its template in cell 1. Build 2 takes the tag, and within a minute cell 2
removes build 1, which it does not use. The tenant then moves the tag back to build 1, which the router still lists.
Expected: the request is applied in all cells or in none. `cell sync`, the build and the tags of an unrelated public
template, and `cell add` succeed. With --control cell 2 has a session of build 1 too, and so keeps it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case, wait_until
from harness.region_support import IS_CONTROL, Region, describe_result


def check_tag_rollback():
    region = Region(2)
    key = region.create_tenant("acme")
    region.build_template("public", b"public1")
    region.build_template("app", b"build-1", "--tenant", "acme")
    for cell in (1, 2) if IS_CONTROL else (1,):
        assert region.call_api("POST", "sessions", {"id": f"cell{cell}-old", "template": "app"}, key).status == 201
    region.build_template("app", b"build-2", "--tenant", "acme")

    def list_untagged_builds(cell=None):
        builds = region.call_api("GET", "templates", token=key, cell=cell).json["templates"]
        return [build["upload_id"] for build in builds if not build["tags"]]

    print(f"cell 2 has removed build 1: {bool(wait_until(lambda: not list_untagged_builds(2), 70, 1))}")
    generation = region.call_api("GET", "templates", token=key).json["generation"]
    body = {"tags": {"default": list_untagged_builds()[0]}, "generation": generation}
    print(f"tag request: {region.call_api('POST', 'templates/app/tags', body, key)}")
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "cell sync succeeds", describe_result(result))
    for cell in (1, 2):
        assert region.call_api("POST", "sessions", {"id": f"cell{cell}-new", "template": "app"}, key).status == 201
    disks = [region.read_disk(f"cell{cell}-new", 7, key).body for cell in (1, 2)]
    check_equal(disks[1], disks[0], "both cells start the same build of app")
    result = region.try_template_build("public", b"public2")
    check_that(result.returncode == 0, "a build of the public template succeeds", describe_result(result))
    assert region.call_api("POST", "sessions", {"id": "cell2-public", "template": "public"}).status == 201
    check_equal(region.read_disk("cell2-public", 7).body, b"public2", "cell 2 starts the new public build")
    result = region.run_cli("template", "tag", "public", "stable", "--timeout", "5s")
    check_that(result.returncode == 0, "a tag of the public template can be set", describe_result(result))
    result = region.add_cell(region.start_cluster())
    check_that(result.returncode == 0, "a third cell can be added", describe_result(result))


run_case(check_tag_rollback)
