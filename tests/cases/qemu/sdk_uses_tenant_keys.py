#!/usr/bin/env python3
"""E2B's SDK must work with a tenant's key, and reach no other tenant's sandbox.

Steps: create two tenants with a key each. With the first key, create a sandbox, write a file, pause it, and read
the file. With the second, list the sandboxes and connect to that one.
Expected: the file is read, the list is empty, and the connect reports a missing sandbox.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import NotFoundException, Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, send_request, wait_until


def create_key(cluster: QemuCluster, tenant: str, *flags: str) -> str:
    cluster.run_cli("tenant", "create", tenant)
    return cluster.run_cli("tenant", "create-key", tenant, *flags).stdout.strip()


def check_tenants() -> str:
    cluster = QemuCluster(1)
    key_path = cluster.directory / "gateway-key"
    key_path.write_text(create_key(cluster, "default", "--gateway"))
    cluster.adapter.stop_process()
    cluster.adapter.arguments += ["--gateway-key-file", key_path]
    cluster.adapter.start_process()
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    north, south = (f"e2b_{create_key(cluster, tenant)}" for tenant in ["north", "south"])
    sandbox = Sandbox.create("base", api_key=north, envs={"OWNER": "north"})
    sandbox.files.write("note", "kept")
    sandbox.pause(request_timeout=120)
    sandbox = Sandbox.connect(sandbox.sandbox_id, api_key=north)
    check_equal(get_stdout(sandbox, "cat note; echo $OWNER"), "keptnorth\n", "the file and the variable")
    for key, expected_ids in [(north, [sandbox.sandbox_id]), (south, [])]:
        check_equal([item.sandbox_id for item in Sandbox.list(api_key=key).next_items()], expected_ids, "the list")
    try:
        Sandbox.connect(sandbox.sandbox_id, api_key=south)
    except NotFoundException:
        return f"only its tenant reached {sandbox.sandbox_id}"
    check_that(False, "the other tenant's connect is refused")
    return "the other tenant connected"


run_case(check_tenants, timeout=400)
