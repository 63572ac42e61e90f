#!/usr/bin/env python3
"""A rollback of all three replicas' disks must be detected although the host agents restart at the same time.

Steps: evict s1 with `old`, and copy the replicas' directories. Resume s1, write 4 KiB, and evict it. Stop the host
agent, put the copies back on all three replicas, and start the agent, as after a power loss of the site. Wait up to
10 s for a recovery to begin, and read s1. Wait for its end, and accept the rollback.
Expected: a recovery begins, the read returns no stale data, and in the end s1 has its last saved write.
With --control the agent keeps running.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL, stop_agent
from harness.recovery_support import (
    HostSupervisor,
    copy_directories,
    has_recovery_begun,
    roll_back_directories,
    wait_for_log_recovery,
)


def check_restarted_agents():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS, host_flags="--cache-size 0")
    supervisor, data = HostSupervisor(cluster), os.urandom(4096)
    cluster.create_idle_session("s1", b"old")
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "host-1 still has a VM"
    copy_directories(cluster)
    cluster.write_disk(cluster.resume_session("s1"), data)
    cluster.evict_session("s1")
    assert wait_until(lambda: cluster.get_host("host-1")["vm_count"] == 0, 10), "host-1 still has a VM"
    if not IS_CONTROL:
        stop_agent(cluster, supervisor, "host-1")
    roll_back_directories(cluster)
    supervisor.excluded.clear()

    is_detected = bool(wait_until(lambda: has_recovery_begun(cluster), 10, 0.5))
    check_that(is_detected, "a recovery begins")
    response = cluster.read_disk("s1", len(data), timeout=10)
    check_that(response.status != 200 or response.body == data, "the read returns no stale data", response)
    wait_for_log_recovery(cluster)
    cluster.wait_for_state("s1", ["idle", "dead"], 10)
    print(f"resume with allow_rollback: {cluster.accept_rollback('s1').status}")
    recovered = cluster.read_disk("s1", len(data), timeout=10)
    is_recovered = check_that(
        recovered.body == data, "s1 has its last saved write after the recovery", recovered.status
    )
    return f"detected: {is_detected}; read {response.status} {response.body[:3]!r}; recovered: {is_recovered}"


run_case(check_restarted_agents)
