#!/usr/bin/env python3
"""A key opens nothing after its revocation's reply, whatever a later recovery has lost (deploy.md: Keys).

Steps: with 0cb8704b (RELEASED_PROGRAM), add a key, copy the replicas' directories, revoke the key, and create a
session. Delete the archive, and start the replicas of this release from the copies, with --abandon-timeline.
Expected: after the recovery the key gets 401. With --control this release runs from the start.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.move_support import abandon_bucket, get_timeline
from harness.operator_support import install_binary
from harness.recovery_support import (
    HostSupervisor,
    copy_directories,
    delete_archive,
    roll_back_directories,
    wait_for_log_recovery,
)
from harness.region_support import IS_CONTROL, Endpoint, hash_key
from harness.runner import BINARY


def check_revocation():
    install_binary(BINARY if IS_CONTROL else os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    api = Endpoint(cluster, cluster.coordinators[0])
    key = api.create_tenant("acme")
    cluster.create_idle_session("s1", b"data")
    copy_directories(cluster)
    path = f"tenants/acme/keys/{hash_key(key)}"
    assert wait_until(lambda: api.call_api("DELETE", path).status == 204, 30), "the revocation fails"
    cluster.create_idle_session("s2", b"data")
    timeline = get_timeline(cluster)
    delete_archive(cluster)
    abandon_bucket(cluster, timeline, cluster.coordinators)
    install_binary(BINARY)
    HostSupervisor(cluster)
    roll_back_directories(cluster)
    wait_for_log_recovery(cluster)
    statuses = wait_until(lambda: {api.call_api("GET", "sessions", token=key).status} - {503}, 30)
    check_equal(statuses, {401}, "the status with the revoked key")


run_case(check_revocation, timeout=300)
