#!/usr/bin/env python3
"""An id whose session an import has lost must be usable again in a region.

docs/recovery.md, "Without an archive": a session without an object or a reported VM "does not exist", and its id can be
reused. docs/cells.md: an import accepts "a backup of any age", and the cell creates sessions after `cell sync`.
Steps: take a backup of cell 1. Create 12 idle forks with chosen ids, and add cell 2. Lose the replicas and the archive
of cell 1, and its records of forks, which 0cb8704b did not write. Import the backup, which loses the forks, and run
`cell sync`. Create each id through the router.
Expected: each create gets 201.
With --control cell 2 is added after the import.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, send_request
from harness.clients_support import list_s3_keys, send_s3_request
from harness.cluster import Node
from harness.recovery_support import HostSupervisor, allow_import, restore_backup, write_backup

IS_CONTROL = "--control" in sys.argv
SIZES = {"memory_bytes": MIB, "disk_bytes": MIB}
FORK_IDS = [f"job-{index}" for index in range(12)]


def join_urls(cluster):
    return ",".join(node.url for node in cluster.coordinators)


def run_cell_command(first_cell, *arguments):
    result = first_cell.run_cli("cell", *arguments, *first_cell.store_arguments)
    assert result.returncode == 0, f"cell {arguments}: {result.stderr}"


def import_backup(cell, backup_path):
    """Delete the archive and the fork records of only this cell, and import backup_path."""
    cluster_id = cell.call_api("GET", "cluster").json["id"]
    for node in cell.coordinators:
        node.stop_process()
    for key in list_s3_keys(cell.store.port, cell.tokens["s3"], ""):
        if key.startswith(f"archive/{cluster_id}/") or f"/{cluster_id}/catalog/" in key:
            send_s3_request(cell.store.port, cell.tokens["s3"], "DELETE", key)
    allow_import(cell)
    restore_backup(cell, backup_path)
    run_cell_command(cell, "sync")
    response = cell.call_api("GET", "sessions")
    session_ids = [session["id"] for session in response.json["sessions"]]
    assert session_ids == ["parent"], f"the import has not lost exactly the forks: {session_ids}"


def start_router(first_cell):
    router = Node(first_cell.directory, "router")
    router.arguments = ["router", "--listen", f"127.0.0.1:{router.port}", "--coordinators", join_urls(first_cell)]
    router.start_process("--api-token-file", first_cell.get_token_path("client"))
    assert router.wait_until_ready(), "the router is not ready"
    return router


def check_import():
    first_cell = Cluster(1, SHORT_LEASE_FLAGS)
    second_cell = Cluster(1, SHORT_LEASE_FLAGS, first_cell=first_cell)
    HostSupervisor(first_cell)
    run_cell_command(first_cell, "add", join_urls(first_cell))
    first_cell.create_idle_session("parent", b"data", **SIZES)
    backup_path = write_backup(first_cell)
    response = first_cell.send_command("parent", "fork", {"ids": FORK_IDS, "idle": True})
    assert response.status == 201, f"fork: {response}"
    if IS_CONTROL:
        import_backup(first_cell, backup_path)
    run_cell_command(first_cell, "add", join_urls(second_cell))
    if not IS_CONTROL:
        import_backup(first_cell, backup_path)

    router, token = start_router(first_cell), first_cell.tokens["client"]
    pending_ids = list(FORK_IDS)
    for _ in range(3):
        responses = {
            session_id: send_request(router.port, "POST", "/v1/sessions", token, {"id": session_id, **SIZES}, 30)
            for session_id in pending_ids
        }
        pending_ids = [session_id for session_id in pending_ids if responses[session_id].status not in (200, 201)]
        run_cell_command(first_cell, "sync")
        time.sleep(2)
    for session_id in pending_ids[:1]:
        print(f"create: {responses[session_id]}")
        for method in ("GET", "DELETE"):
            print(f"{method}: {send_request(router.port, method, f'/v1/sessions/{session_id}', token)}")
    check_equal(pending_ids, [], "the ids that cannot be created")
    return f"{len(pending_ids)} of {len(FORK_IDS)} ids cannot be created"


run_case(check_import)
