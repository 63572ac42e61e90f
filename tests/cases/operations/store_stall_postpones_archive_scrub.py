#!/usr/bin/env python3
"""A stall of the store must not postpone the search for damage in the archived log.

CHANGELOG.md says that the leader finds and replaces such damage "within about a minute".
Steps: pause the store, and stop the leader, so that its successor begins a scrub. Continue the store after 12 s. Damage
a segment, and wait for 100 s without a fault. Lose the replicas, and recover from the archive.
Expected: the recovery ends, and the session is intact.
With --control the store is not paused.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.data_support import invert_bytes
from harness.operations_support import SIZES, erase_replicas
from harness.operator_support import IS_CONTROL
from harness.recovery_support import (
    HostSupervisor,
    check_data_without_rollback,
    finish_recovery,
    get_problems,
    wait_for_archive,
)


def check_recovery():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_idle_session("work", b"data", **SIZES)
    cluster_id, leader = cluster.call_api("GET", "cluster").json["id"], cluster.get_leader()
    wait_for_archive(cluster)
    if not IS_CONTROL:
        cluster.store.process.send_signal(signal.SIGSTOP)
    leader.stop_process(signal.SIGTERM)
    leader.start_process()
    time.sleep(12)
    cluster.store.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    cluster.create_idle_session("other", b"data", **SIZES)
    wait_for_archive(cluster)
    invert_bytes(cluster.list_objects("%2Flog%2F")[-3], 40, 4)
    time.sleep(100)
    erase_replicas(cluster)
    for node in cluster.coordinators:
        node.start_process("--restore-cluster", cluster_id)
    if check_that(finish_recovery(cluster, 30), "the recovery ends", get_problems(cluster)):
        check_data_without_rollback(cluster, "work", b"data")


run_case(check_recovery, timeout=240)
