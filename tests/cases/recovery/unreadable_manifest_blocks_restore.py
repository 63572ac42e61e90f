#!/usr/bin/env python3
"""One manifest with bit rot on MinIO must not keep the whole cluster in recovery.

Needs MinIO (MINIO_PROGRAM, or `minio` in PATH), and root for a network namespace.
Steps: save s1 and s2, and take a backup. Invert 16 bytes of s1's manifest in MinIO's file, so that MinIO's own
checksum fails and it cuts each response. Restore the backup, and wait 100 s.
The archived log is deleted before the restore, which therefore searches the store.
Expected: the recovery ends, and s2 resumes. recovery.md says that a session whose newest manifest is unreadable
is `dead`. Once the manifest is repaired, s1 resumes with its data.
With --control the manifest is not damaged.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, check_equal, check_that, enter_network_namespace, run_case, wait_until
from harness.clients_support import MinioCluster
from harness.data_support import IS_CONTROL, invert_bytes
from harness.recovery_support import HostSupervisor, delete_archive, start_restore, write_backup


def check_restore():
    enter_network_namespace()
    cluster = MinioCluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    for session_id in ("s1", "s2"):
        cluster.create_idle_session(session_id, session_id.encode())
    backup_path = write_backup(cluster)
    path = next(cluster.store.data_directory.glob("**/s1/*/*.manifest/xl.meta"))
    if not IS_CONTROL:
        invert_bytes(path, path.stat().st_size - 30)
    delete_archive(cluster)
    start_restore(cluster, backup_path)
    if not check_that(cluster.coordinators[0].wait_until_ready(100), "the recovery ends within 100 s"):
        print(cluster.get_leader().log_path.read_text().splitlines()[-1])
        return f"s2: {cluster.get_session('s2')}"
    check_equal(cluster.accept_rollback("s2").status, 200, "the resume of s2")
    check_equal(cluster.read_disk("s2", 2).body, b"s2", "the data of s2")
    state = cluster.get_session("s1")["state"]
    if not IS_CONTROL:
        check_equal(state, "dead", "the state of s1")
        invert_bytes(path, path.stat().st_size - 30)
    if check_that(wait_until(lambda: cluster.accept_rollback("s1").status == 200, 40), "s1 resumes"):
        check_equal(cluster.read_disk("s1", 2).body, b"s1", "the data of s1")
    return f"s1 was {state}"


run_case(check_restore)
