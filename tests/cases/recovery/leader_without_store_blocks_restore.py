#!/usr/bin/env python3
"""A restore must end although one of the three replicas cannot reach the store.

Steps: save a session, and restore a backup as docs/recovery.md says. No replica reaches the store until a leader is
elected, and that replica never does. The other replicas and the host reach the store and each other.
Expected: the recovery ends within 90 s.
With --control a follower is cut off instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, Proxy, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, start_restore, write_backup


def check_restore():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster.create_idle_session("work", b"data")
    backup_path = write_backup(cluster)
    for node in cluster.coordinators:
        node.store_proxy = Proxy(cluster.store.port)
        node.store_proxy.is_blocked = True
        node.set_flag("--s3-endpoint", node.store_proxy.url)
    start_restore(cluster, backup_path)

    def find_leader():
        is_leader = (it for it in cluster.coordinators if cluster.get_metrics(it).get("sandplane_replica_is_leader"))
        return next(is_leader, None)

    leader = wait_until(find_leader, 10)
    assert leader, "no leader after 10 s"
    follower = next(node for node in cluster.coordinators if node is not leader)
    for node in cluster.coordinators:
        node.store_proxy.is_blocked = node is (follower if "--control" in sys.argv else leader)
    start_time = time.monotonic()
    if not check_that(follower.wait_until_ready(90), "the recovery ends within 90 s"):
        print(*[line for line in leader.log_path.read_text().splitlines() if "recover" in line][-2:], sep="\n")
        return (
            f"the recovery has not ended after 90 s; the leader is {'the same' if find_leader() is leader else 'new'}"
        )
    return f"the recovery took {time.monotonic() - start_time:.0f} s"


run_case(check_restore)
