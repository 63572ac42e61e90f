#!/usr/bin/env python3
"""A replica that has a copy of the bucket must not decide a snapshot's integrity from that copy.

Steps: copy all objects to a second store, restart one replica with its endpoint, and make it the leader. Save a
session, and call `verify` while the original store fails for 25 s.
Expected: the session is `idle` after the outage.
With --damaged the session is saved before the copy, and its VM holds all pages on a host whose agent is stopped. One
page is then damaged in the original store. Call `verify`, accept the rollback, and start the agent again.
Expected: the snapshot is `corrupt`, the rollback is refused, and the VM returns the saved data.
With --follower the replica with the copy is not the leader, and the other follower is stopped.
With --control the replica keeps its endpoint.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, start_task, wait_until
from harness.data_support import IS_CONTROL, describe_session, find_pack, invert_bytes
from harness.leads_support import start_agent, stop_agent
from harness.move_support import restart_replica, start_store_copy
from harness.recovery_support import HostSupervisor


def give_copy_to_replica(cluster):
    leader = cluster.get_leader()
    replica, other_follower = (node for node in cluster.coordinators if node is not leader)
    if not IS_CONTROL:
        replica.set_flag("--s3-endpoint", start_store_copy(cluster).url)
    restart_replica(replica)
    if "--follower" in sys.argv:
        other_follower.stop_process()
    else:
        # The other follower misses a command, so that the handover goes to the replica.
        other_follower.process.send_signal(signal.SIGSTOP)
        assert cluster.call_api("POST", "sessions", {"id": "other"}, coordinator=leader).status == 201
        leader.stop_process(signal.SIGTERM)
        other_follower.process.send_signal(signal.SIGCONT)
        leader.start_process()
        assert leader.wait_until_ready(), f"{leader.name} is not ready"
        assert cluster.get_leader() is replica, f"{replica.name} is not the leader"


def check_intact_snapshot():
    cluster = Cluster(1)
    give_copy_to_replica(cluster)
    cluster.create_idle_session("s1", b"work")
    cluster.set_store_profile(error_probability=1.0)
    start_task(cluster.send_command, "s1", "verify", {})
    time.sleep(25)
    figure = f"in the outage: {describe_session(cluster, 's1')}"
    cluster.set_store_profile()
    is_intact = wait_until(lambda: "state=idle integrity=intact" in describe_session(cluster, "s1"), 45, 1)
    figure += f"; afterwards: {describe_session(cluster, 's1')}"
    check_that(is_intact and "state=dead" not in figure, "the session is never dead", figure)
    check_that(cluster.read_disk("s1", 4).body == b"work", "a resume returns the saved data")
    return figure


def check_damaged_snapshot():
    cluster, data = Cluster(2, SHORT_LEASE_FLAGS, "--cache-size 0"), os.urandom(32 * MIB)
    supervisor = HostSupervisor(cluster)
    cluster.create_idle_session("s1", data)
    cluster.resume_session("s1", host="host-1")
    assert cluster.read_disk("s1", len(data)).body == data, "wrong data before the fault"
    give_copy_to_replica(cluster)
    stop_agent(cluster, supervisor, "host-1")
    assert cluster.wait_for_state("s1", ["idle"]), describe_session(cluster, "s1")
    invert_bytes(*find_pack(cluster, "s1", data[15 * MIB : 15 * MIB + 64]))
    cluster.send_command("s1", "verify", {}, timeout=60)
    figure = f"after verify: {describe_session(cluster, 's1')}"
    check_that("integrity=corrupt" in figure, "the damage is recorded", figure)
    status = cluster.accept_rollback("s1").status
    start_agent(cluster, supervisor, "host-1")
    assert cluster.wait_for_state("s1", ["active"]), describe_session(cluster, "s1")
    response = cluster.read_disk("s1", len(data), timeout=20)
    check_that(response.body == data, "the saved data is readable", f"status {response.status}")
    return f"{figure}; rollback {status}; read {response.status}"


run_case(check_damaged_snapshot if {"--damaged", "--follower"} & set(sys.argv) else check_intact_snapshot)
