#!/usr/bin/env python3
"""A bucket that the hosts have not confirmed must not receive the only copy of a surviving VM.

Steps: take a backup, and move the bucket with all hosts, without a seal. Write "new" to a session of the backup,
and create a second one.
Kill the replicas and the agents, which keeps the VMs. Restore the backup with the configuration of its time, so
every node has the former bucket. Start the agents 15 s later. They know of the move, and a resume gets 503.
Restore the backup again with the right bucket, as recovery.md says.
Expected: both sessions continue with their writes.
With --control the agents start before the first restore. --pause pauses them instead of killing them.
With --replicas-only the hosts keep the right bucket. --checkpoint saves both sessions in the new bucket first.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import (
    MIB,
    SHORT_LEASE_FLAGS,
    Cluster,
    check_equal,
    check_that,
    run_case,
    wait_until,
)
from harness.move_support import move_bucket, stop_nodes
from harness.recovery_support import (
    HostSupervisor,
    finish_recovery,
    restore_backup,
    start_restore,
    write_backup,
)


def check_restore():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    store = move_bucket(cluster, is_sealed=False)
    for session in (cluster.resume_session("work"), cluster.create_session("late")):
        if "--checkpoint" in sys.argv:
            cluster.write_disk(session, b"mid", 2 * MIB)
            cluster.checkpoint_session(session["id"])
        cluster.write_disk(session, b"new", MIB)

    stop_nodes(cluster.coordinators, 9)
    for host in cluster.hosts.values():
        host.process.send_signal(signal.SIGSTOP if "--pause" in sys.argv else signal.SIGKILL)
    for node in cluster.coordinators if "--replicas-only" in sys.argv else cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", cluster.store.url)
    if "--control" in sys.argv:
        HostSupervisor(cluster)
    start_restore(cluster, backup_path)
    if "--control" not in sys.argv:
        finish_recovery(cluster, 15)
        for host in cluster.hosts.values():
            host.process.send_signal(signal.SIGCONT)
        HostSupervisor(cluster)
    time.sleep(15)
    if "--control" not in sys.argv:
        response = cluster.send_command("work", "resume", {})
        assert response.status == 503, f"the former bucket is confirmed: {response}"
        print(
            response,
            {it: cluster.get_session(it).get("state") for it in ("work", "late")},
        )
    print("VM processes:", sum(len(host.list_vms()) for host in cluster.hosts.values()))

    stop_nodes(cluster.coordinators, 9)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", store.url)
    stop_nodes(cluster.hosts.values(), 9)
    restore_backup(cluster, backup_path)
    for session_id in ("work", "late"):
        response = cluster.call_api("GET", f"sessions/{session_id}")
        if check_that(response.status == 200, f"{session_id} exists", response.status):
            is_resumed = wait_until(lambda it=session_id: cluster.accept_rollback(it).status == 200, 20, 1)
            assert is_resumed, f"the rollback of {session_id} has failed"
            check_equal(
                cluster.read_disk(session_id, 3, MIB).body,
                b"new",
                f"the write in the VM of {session_id}",
            )
            cluster.evict_session(session_id)
            cluster.resume_session(session_id)
            check_equal(cluster.read_disk(session_id, 3, MIB).body, b"new", f"the saved write of {session_id}")
            if "--checkpoint" in sys.argv:
                check_equal(cluster.read_disk(session_id, 3, 2 * MIB).body, b"mid", f"the checkpoint of {session_id}")


run_case(check_restore)
