#!/usr/bin/env python3
"""A cluster that was restored with the former bucket must not create or delete sessions.

Steps: save "work", take a backup, move the bucket without a seal, and save the new session "late". With the host off,
restore the backup on replicas that have the former endpoint. Start the host, delete "work" and create "late". Restore
the backup again with the new endpoint, as docs/recovery.md says.
Expected: a session that was "deleted, with a 204" stays deleted, and no create gives 201 for a saved session.
With --control the first restore has the new endpoint too.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_equal, check_that, run_case
from harness.move_support import prepare_former_bucket_restore
from harness.recovery_support import HostSupervisor, finish_recovery, restore_backup, start_restore


def check_requests():
    cluster, store, backup_path = prepare_former_bucket_restore(is_sealed=False)
    cluster.hosts["host-1"].stop_process(signal.SIGTERM)
    for node in cluster.coordinators if "--control" in sys.argv else ():
        node.set_flag("--s3-endpoint", store.url)
    start_restore(cluster, backup_path)
    finish_recovery(cluster, 20)
    HostSupervisor(cluster)
    finish_recovery(cluster, 20)
    deletion = cluster.call_api("DELETE", "sessions/work")
    creation = cluster.call_api("POST", "sessions", {"id": "late"})
    check_that(creation.status != 201, "the saved session is not created again", creation)

    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", store.url)
    restore_backup(cluster, backup_path)
    if deletion.status == 204:
        check_equal(cluster.get_session("work").get("dead_reason"), "deleted", "the deleted session")
    cluster.accept_rollback("late")
    check_equal(cluster.read_disk("late", 4).body, b"late", "the saved write")
    return f"the delete gave {deletion.status}, and the create {creation.status}"


run_case(check_requests)
