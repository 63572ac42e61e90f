#!/usr/bin/env python3
"""A tenant's create must be applied in all cells or refused, and its owner inherits nothing (deploy.md: Tenants).

Needs RELEASED_PROGRAM, the binary of 0cb8704b.
Steps: with that binary, tenant acme has a session in cell 2. The session and the tenant are deleted. Upgrade cell 1,
cell 2 and the router, one node at a time. Create acme again. Then run `cell sync`, and build a public template.
Expected: both cells have acme or neither has, and both commands succeed.
With --control the former session is in cell 1.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, region_support, run_case, wait_until
from harness import cluster as cluster_module
from harness.operator_support import install_binary
from harness.region_support import IS_CONTROL, SMALL_SIZES, Region, describe_result
from harness.runner import BINARY


def restart_nodes(nodes):
    for node in nodes:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(60), f"{node.name} is not ready after its upgrade"


def check_former_name():
    install_binary(os.environ["RELEASED_PROGRAM"])
    region_support.BINARY = cluster_module.BINARY
    region = Region(2)
    key, session_id = region.create_tenant("acme"), f"cell{1 if IS_CONTROL else 2}-work"
    assert region.call_api("POST", "sessions", {"id": session_id, **SMALL_SIZES}, key).status == 201
    assert region.call_api("DELETE", f"sessions/{session_id}", token=key).status == 204
    assert region.call_api("DELETE", "tenants/acme").status == 204

    install_binary(BINARY)
    for cell in region.cells:
        restart_nodes(cell.nodes[1:])
        is_upgraded = wait_until(lambda: cell.call_api("GET", "cell/tenants").json.get("records_removals"), 90, 0.5)
        assert is_upgraded, "the rules are not upgraded after 90 s"
    restart_nodes([region.node])
    assert wait_until(lambda: region.call_api("GET", "sessions").status == 200, 30), "the router serves no list"

    print(f"create acme: {region.call_api('PUT', 'tenants/acme', {})}")
    time.sleep(12)
    statuses = [region.call_api("GET", "tenants/acme", cell=cell).status for cell in (1, 2)]
    check_equal(statuses[1], statuses[0], "status of acme in cell 2, compared with cell 1")
    result = region.synchronize_cells()
    check_that(result.returncode == 0, "cell sync succeeds", describe_result(result))
    result = region.try_template_build("public", b"public")
    check_that(result.returncode == 0, "the build of a public template succeeds", describe_result(result))
    response = region.call_api("POST", "sessions", {"id": "cell2-public", "template": "public"})
    check_that(response.status == 201, "cell 2 starts the public template", response)


run_case(check_former_name, 300)
