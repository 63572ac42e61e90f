#!/usr/bin/env python3
"""A VM that returns after an import must not give a session id to a second cell.

docs/architecture.md, R40: an id exists in at most one cell, also while cells are added or recovered.
Steps: take a backup of cell 1. Create a session on host-2, and stop that agent before the first save. Lose the replicas
and the archive, and import the backup, which lacks the session. Add cell 2, and create the id again, now in cell 2.
Start the agent. Read the session through 20 new routers.
Expected: one cell lists the id, and each read returns the second session's data.
With --control the second create precedes the addition of cell 2.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, send_request, wait_until
from harness.clients_support import list_s3_keys, send_s3_request
from harness.cluster import Node
from harness.recovery_support import HostSupervisor, allow_import, restore_backup, write_backup

IS_CONTROL = "--control" in sys.argv
SIZES = {"memory_bytes": MIB, "disk_bytes": MIB}
SESSION_ID = "job-4"  # Its hash selects cell 2 of two.


def join_urls(cluster):
    return ",".join(node.url for node in cluster.coordinators)


def run_cell_command(first_cell, *arguments):
    result = first_cell.run_cli("cell", *arguments, *first_cell.store_arguments)
    assert result.returncode == 0, f"cell {arguments}: {result.stderr}"


def import_backup(cell, backup_path):
    """Delete the archive of only this cell, and import backup_path."""
    prefix = f"archive/{cell.call_api('GET', 'cluster').json['id']}/"
    for node in cell.coordinators:
        node.stop_process()
    for key in list_s3_keys(cell.store.port, cell.tokens["s3"], prefix):
        send_s3_request(cell.store.port, cell.tokens["s3"], "DELETE", key)
    allow_import(cell)
    restore_backup(cell, backup_path, excluded_hosts=["host-2"])
    run_cell_command(cell, "sync")


def start_router(first_cell, name):
    router = Node(first_cell.directory, name)
    router.arguments = ["router", "--listen", f"127.0.0.1:{router.port}", "--coordinators", join_urls(first_cell)]
    router.start_process("--api-token-file", first_cell.get_token_path("client"))
    assert router.wait_until_ready(), "the router is not ready"
    return router


def check_import():
    first_cell = Cluster(2, SHORT_LEASE_FLAGS)
    second_cell = Cluster(1, SHORT_LEASE_FLAGS, first_cell=first_cell)
    supervisor = HostSupervisor(first_cell, excluded=["host-2"])
    run_cell_command(first_cell, "add", join_urls(first_cell))
    backup_path = write_backup(first_cell)
    with first_cell.exclude_host("host-1"):
        first_cell.create_session(SESSION_ID, b"former", **SIZES)
    first_cell.hosts["host-2"].stop_process()
    import_backup(first_cell, backup_path)

    token, path = first_cell.tokens["client"], f"/v1/sessions/{SESSION_ID}"
    if not IS_CONTROL:
        run_cell_command(first_cell, "add", join_urls(second_cell))
    router = start_router(first_cell, "router")
    response = send_request(router.port, "POST", "/v1/sessions", token, {"id": SESSION_ID, **SIZES}, 30)
    assert response.status == 201, f"the second create: {response}"
    response = send_request(router.port, "PUT", f"{path}/guest/disk?offset=0", token, b"second", 30)
    assert response.status == 200, f"the write to the second session: {response}"
    if IS_CONTROL:
        run_cell_command(first_cell, "add", join_urls(second_cell))

    supervisor.excluded.clear()
    assert wait_until(lambda: first_cell.get_host("host-2").get("state") == "ready", 20), "host-2 is not ready"
    time.sleep(5)
    statuses = [cell.call_api("GET", f"sessions/{SESSION_ID}").status for cell in (first_cell, second_cell)]
    check_equal(statuses.count(200), 1, f"the number of cells that have the session ({statuses})")
    wrong_responses = []
    for index in range(20):
        router = start_router(first_cell, f"router-{index}")
        response = send_request(router.port, "GET", f"{path}/guest/disk?offset=0&length=6", token, None, 30)
        router.stop_process()
        wrong_responses += [response] if response.body != b"second" else []
    check_equal(wrong_responses[:1], [], "the first read that lacks the second session's data")
    return f"{statuses.count(200)} cells have the id, and {len(wrong_responses)} of 20 reads are wrong"


run_case(check_import)
