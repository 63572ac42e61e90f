#!/usr/bin/env python3
"""A recovery from the archive must end, also if the state is large and its first phase lasts over 30 s.

Steps: create 200,000 idle sessions with 1,800 bytes of labels each, a state of about 400 MB. Erase all replicas,
and start them with --restore-cluster. The store fails each request for the first 32 s, and is healthy afterwards.
Expected: the sessions can be read within 140 s, and before a replica's log has 1,500 MiB, which protects the machine
(recovery.md: "A recovery normally takes seconds. It can be interrupted or repeated at any point").
With --control the store is healthy throughout.
With --distant-replicas the store is healthy, and the round trip between replicas is 50 ms, so that one copy of the
state takes about 60 s (architecture.md: "Round trips below 10 s make the cluster slower, but do not stop it"). Its
control has 10 ms.
With --no-labels the state has 1,000,000 sessions without labels, and the round trip of --distant-replicas is 200 ms.
With --full-size it has 2,000,000 such sessions, the round trip is 50 ms, and after the first 32 s the store also fails
for 3 s of every 10. That needs 8 GiB of memory.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task
from harness.overload_support import (
    IS_CONTROL,
    SMALL_VM,
    ReplicaLatencyCluster,
    create_idle_forks,
    get_cluster_id,
    get_log_mib,
    get_resident_mib,
)
from harness.recovery_support import HostSupervisor, get_problems, wait_for_archive

IS_FULL_SIZE = "--full-size" in sys.argv
HAS_LABELS = "--no-labels" not in sys.argv and not IS_FULL_SIZE
IS_DISTANT = "--distant-replicas" in sys.argv or IS_FULL_SIZE
STORE_OUTAGE_SECONDS = 32
RECOVERY_TIMEOUT = 140
MAX_LOG_MIB = 1500


def interrupt_store(cluster):
    while True:
        time.sleep(7)
        cluster.set_store_profile(error_probability=1.0)
        time.sleep(3)
        cluster.set_store_profile()


def check_recovery_ends():
    cluster = ReplicaLatencyCluster(1) if IS_DISTANT else Cluster(1)
    cluster.create_session("active", b"data", **SMALL_VM)
    if HAS_LABELS:
        create_idle_forks(cluster, 200_000, metadata={"description": "x" * 1800})
    else:
        create_idle_forks(cluster, 2_000_000 if IS_FULL_SIZE else 1_000_000)
    wait_for_archive(cluster)
    cluster_id = get_cluster_id(cluster)

    for node in cluster.coordinators:
        node.stop_process()
        node.erase_data()
    has_store_outage = (IS_FULL_SIZE or not IS_DISTANT) and not IS_CONTROL
    if IS_DISTANT:
        cluster.set_round_trip(0.01 if IS_CONTROL else 0.05 if HAS_LABELS or IS_FULL_SIZE else 0.2)
    if has_store_outage:
        cluster.set_store_profile(error_probability=1.0)
    for node in cluster.coordinators:
        node.start_process("--restore-cluster", cluster_id)
    HostSupervisor(cluster)
    if has_store_outage:
        time.sleep(STORE_OUTAGE_SECONDS)
        cluster.set_store_profile()
        if IS_FULL_SIZE:
            start_task(interrupt_store, cluster)

    start_time, replica = time.monotonic(), cluster.coordinators[0]
    is_recovered, elapsed = False, 0
    while not is_recovered and elapsed < RECOVERY_TIMEOUT and get_log_mib(replica) < MAX_LOG_MIB:
        time.sleep(0.5)
        is_recovered = cluster.call_api("GET", "sessions/active", timeout=3).status == 200
        elapsed = time.monotonic() - start_time
    failure_count = sum(node.log_path.read_text().count("after it was examined") for node in cluster.coordinators)
    check_that(is_recovered, "the recovery ends", "" if is_recovered else get_problems(cluster))
    return (
        f"recovered={is_recovered} after {elapsed:.0f} s and {failure_count} refused steps; "
        f"replica 1 uses {get_resident_mib(replica)} MiB of memory, and has a log of {get_log_mib(replica)} MiB; "
        f"the replicas' peaks are {[get_resident_mib(node, 'VmHWM') for node in cluster.coordinators]} MiB"
    )


run_case(check_recovery_ends, timeout=600 if IS_FULL_SIZE else 300)
