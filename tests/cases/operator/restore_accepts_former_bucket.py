#!/usr/bin/env python3
"""The restore of a backup from before a move must not accept the former bucket while the hosts use the new one.

Steps: save "old", take a backup, and move the bucket unsealed. Save "new" at another offset. Restore the backup on
replicas that have the configuration of the backup's time, with the former endpoint. If they become ready, a client
accepts the rollback and evicts the session. Then correct the replicas' endpoint.
Expected: "the former bucket is refused from then on", and a restore recovers "every write that reached the store".
With --control the replicas are restored with the new endpoint.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.move_support import move_bucket
from harness.recovery_support import HostSupervisor, start_restore, wait_for_recovery, write_backup


def check_restore():
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --sweep-interval 3s")
    cluster.create_idle_session("work", b"old")
    time.sleep(2)
    backup_path = write_backup(cluster)
    store = move_bucket(cluster, is_sealed=False)
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(5)
    HostSupervisor(cluster)
    for node in cluster.coordinators:
        node.set_flag("--s3-endpoint", (store if "--control" in sys.argv else cluster.store).url)
    start_restore(cluster, backup_path)
    if cluster.coordinators[0].wait_until_ready(30):
        time.sleep(3)
        print("fleet status exits with", cluster.run_cli("fleet", "status").returncode)
        print("rollback:", cluster.accept_rollback("work"), cluster.read_disk("work", 3, MIB))
        cluster.send_command("work", "evict")
        cluster.wait_for_state("work", ["idle"], 10)
    for node in cluster.coordinators:
        node.stop_process()
        node.set_flag("--s3-endpoint", store.url)
    for node in cluster.coordinators:
        node.start_process()
    wait_for_recovery(cluster)
    time.sleep(10)
    if cluster.get_session("work")["rollback_required"]:
        cluster.accept_rollback("work")
    check_equal(cluster.read_disk("work", 3, MIB).body, b"new", "the saved write")
    return (
        f"manifests in the new bucket: {[it.name.split('%2F')[-2] for it in store.data_directory.rglob('*.manifest')]}"
    )


run_case(check_restore)
