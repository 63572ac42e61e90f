#!/usr/bin/env python3
"""A replica that has a copy of the bucket must not roll back past a checkpoint that only the original has.

Steps: save `old`, resume, and copy the replicas' directories and the store. Checkpoint `new`, kill the host with its
VM, and put the directories back on all replicas. Confirm the host's loss, restart a follower with the copied store,
and send it the rollback. Repeat that on another replica unless it gave 200.
Expected: the read returns `new`.
With --control the follower keeps its endpoint.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case
from harness.leads_support import IS_CONTROL
from harness.move_support import restart_replica, start_store_copy
from harness.recovery_support import HostSupervisor, copy_directories, roll_back_directories, wait_for_log_recovery


def check_rollback():
    cluster = Cluster(2, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("s1", b"old")
    # As the VM's base, the older snapshot is not collected.
    session = cluster.resume_session("s1", host="host-1")
    copy_directories(cluster)
    store = start_store_copy(cluster)
    cluster.write_disk(session, b"new")
    cluster.checkpoint_session("s1")
    cluster.hosts["host-1"].crash_host()
    roll_back_directories(cluster)
    HostSupervisor(cluster, excluded=["host-1"])
    wait_for_log_recovery(cluster, ["host-1"])
    assert cluster.wait_for_state("s1", ["idle"]), "s1 is not idle after its host is lost"
    leader = cluster.get_leader()
    follower = next(node for node in cluster.coordinators if node is not leader)
    if not IS_CONTROL:
        follower.set_flag("--s3-endpoint", store.url)
    restart_replica(follower)
    body = {"allow_rollback": True, "epoch": cluster.get_session("s1")["epoch"]}
    status = cluster.send_command("s1", "resume", body, coordinator=follower).status
    if status != 200:
        check_equal(cluster.send_command("s1", "resume", body, coordinator=leader).status, 200, "the repeat")
    content = cluster.read_disk("s1", 3).body
    check_equal(content, b"new", "the data after the rollback")
    return f"the follower gave {status}; read {content!r}"


run_case(check_rollback)
