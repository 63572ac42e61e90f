#!/usr/bin/env python3
"""A host that was off during an import must not make a later recovery refuse the cluster's only bucket.

docs/recovery.md: a recovery "needs only [the bucket] and the token files", and refuses a bucket only if it is outdated.
Steps: take a backup, recover from the archive, and create and delete 30 sessions. Shut host-2 down. Lose the replicas
and the archive, import the backup, and save a session. Lose the replicas again, start host-2, and recover with
--restore-cluster.
Expected: the recovery ends, and the session has its data without a rollback, because host-1 is a witness.
With --control host-2 starts before the last loss.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.recovery_support import (
    HostSupervisor,
    check_data_without_rollback,
    delete_archive,
    finish_recovery,
    get_problems,
    restore_backup,
    write_backup,
)

IS_CONTROL = "--control" in sys.argv
SIZES = {"memory_bytes": MIB, "disk_bytes": MIB}


def check_recovery():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    supervisor = HostSupervisor(cluster)
    cluster_id = cluster.call_api("GET", "cluster").json["id"]
    backup_path = write_backup(cluster)
    restore_backup(cluster, backup_path)
    supervisor.excluded.add("host-2")
    for index in range(30):
        cluster.create_session(f"earlier-{index}", **SIZES)
        response = cluster.call_api("DELETE", f"sessions/earlier-{index}")
        assert response.status == 204, f"delete of earlier-{index}: {response}"
    time.sleep(2)
    cluster.hosts["host-2"].stop_process(signal.SIGUSR1)

    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-2"])
    cluster.create_idle_session("work", b"saved", **SIZES)
    if IS_CONTROL:
        supervisor.excluded.clear()
        assert wait_until(lambda: cluster.get_host("host-2").get("state") == "ready", 20), "host-2 is not ready"
    time.sleep(3)

    for node in cluster.coordinators:
        node.stop_process()
    supervisor.excluded.clear()
    time.sleep(2)
    for node in cluster.coordinators:
        node.erase_data()
        node.arguments.remove("--restore-without-archive")
        node.start_process("--restore-cluster", cluster_id)
    if not check_that(finish_recovery(cluster, 40), "the recovery has ended after 40 s", get_problems(cluster)):
        return "the recovery refuses the only bucket"
    check_data_without_rollback(cluster, "work", b"saved")
    return "the recovery has ended"


run_case(check_recovery)
