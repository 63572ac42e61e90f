#!/usr/bin/env python3
"""`--restore FILE` must refuse a bucket that is older than a backup from an outage of the store.

docs/recovery.md, step 1: it "takes the id from a backup, and refuses a bucket that is older than it".
Steps: copy the bucket, as a replication would. Then revoke an API key, delete an idle session, and create a named
snapshot of another. The store and the replicas lose power, and only the replicas return. Take a backup. Start empty
replicas with --restore and the copy, and run `confirm-lost` for the host when the recovery asks for it.
Expected: the recovery refuses the copy, or it keeps the three changes, all of which the backup has.
With --control the replicas keep running until the backup.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, send_request
from harness.move_support import start_store_copy
from harness.operations_support import SIZES, get_state
from harness.operator_support import IS_CONTROL
from harness.recovery_support import finish_recovery, get_problems, start_restore, wait_for_archive, write_backup


def require_status(response, expected_status):
    assert response.status == expected_status, f"expected {expected_status}, got {response}"


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    key = cluster.run_cli("tenant", "create-key", "default").stdout.strip()
    key_hash = cluster.call_api("GET", "tenants/default/keys").json["keys"][0]["hash"]
    for session_id in ("kept", "removed"):
        cluster.create_idle_session(session_id, b"data", **SIZES)
    time.sleep(2)
    wait_for_archive(cluster)
    store_copy = start_store_copy(cluster)
    require_status(cluster.call_api("DELETE", f"tenants/default/keys/{key_hash}"), 204)
    require_status(cluster.call_api("DELETE", "sessions/removed"), 204)
    require_status(cluster.send_command("kept", "snapshots", {"name": "named"}), 201)
    wait_for_archive(cluster)
    cluster.store.stop_process()
    if not IS_CONTROL:
        for node in cluster.coordinators:
            node.stop_process()
        for node in cluster.coordinators:
            node.start_process()
    time.sleep(10)
    backup_path = write_backup(cluster)
    print("warning logged:", any("backup may lack" in node.log_path.read_text() for node in cluster.coordinators))
    cluster.hosts["host-1"].crash_host()
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", store_copy.url)
    start_restore(cluster, backup_path)
    if not finish_recovery(cluster, 25, ["host-1"]):
        message = get_problems(cluster)["recovering"]
        assert "outdated" in message, message
        return f"the copy is refused: {message}"
    status = send_request(cluster.coordinators[0].port, "GET", "/v1/sessions", key).status
    check_equal(status, 401, "a request with the revoked key")
    check_equal(get_state(cluster, "removed"), "deleted", "the deleted session")
    check_equal(cluster.call_api("GET", "snapshots/named").status, 200, "the named snapshot")


run_case(check_restore)
