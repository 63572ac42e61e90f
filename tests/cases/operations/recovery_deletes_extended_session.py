#!/usr/bin/env python3
"""A recovery in which every agent has kept running must not delete a session before its confirmed idle timeout.

docs/concepts.md, "What can be lost": such a recovery loses no acknowledged write. docs/recovery.md lets it revert an
idle timeout, which "may have to be repeated". That is impossible once the reverted timeout has deleted the session.
Steps: a saved session has `delete_on_timeout` and an idle timeout of 10 s. During a store outage its client raises the
timeout to 1 h, and gets 200. All replicas are lost, the store returns, and the cluster is recovered from the archive.
Expected: 25 s after the recovery the session still has its saved write. A refusal of the update passes too.
With --control the store returns 2 s before the replicas are lost.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.operations_support import SIZES, erase_replicas, get_state, recover_cluster, require_command
from harness.operator_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, wait_for_archive


def check_recovery():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    cluster_id = cluster.call_api("GET", "cluster").json["id"]
    cluster.create_session("work", b"saved", **SIZES)
    cluster.checkpoint_session("work")
    require_command(cluster, "work", "expiry", {"expiry": {"delete_on_timeout": True}})
    require_command(cluster, "work", "idle-timeout", {"seconds": 10})
    wait_for_archive(cluster)
    cluster.set_store_profile(error_probability=1.0)
    if cluster.send_command("work", "idle-timeout", {"seconds": 3600}).status != 200:
        return "the update is refused during the outage"
    update_time = time.monotonic()
    if IS_CONTROL:
        cluster.set_store_profile()
        time.sleep(2)
    erase_replicas(cluster)
    cluster.set_store_profile()
    recover_cluster(cluster, cluster_id)
    wait_until(lambda: get_state(cluster, "work") == "deleted", 25)
    state, seconds = get_state(cluster, "work"), time.monotonic() - update_time
    if not check_equal(cluster.read_disk("work", 5).body, b"saved", "the session's data"):
        wait_until(lambda: not cluster.list_objects("sessions%2Fwork"), 10)
        print("objects of the session:", len(cluster.list_objects("sessions%2Fwork")))
    return f"the session is {state} {seconds:.0f} s after its idle timeout was set to 3600 s"


run_case(check_recovery)
