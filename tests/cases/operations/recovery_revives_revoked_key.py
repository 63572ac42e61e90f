#!/usr/bin/env python3
"""A key opens nothing after its revocation's reply, whatever a later recovery has lost (deploy.md: Keys).

Steps: add two keys, take a backup, move to another bucket, and revoke one key. Lose that bucket and the replicas,
and recover from the former bucket with --abandon-timeline. With --import the recovery has no archive. With --released
0cb8704b (RELEASED_PROGRAM) revokes the key after its backup, which is imported without a move. With --unconfirmed
the former bucket is imported without --abandon-timeline, while the host is off.
Expected: the revoked key gets 401, or 503 with --unconfirmed, and the other works once it is confirmed. With --control
the backup and the move follow the revocation.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.move_support import get_timeline, move_bucket, stop_nodes
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, Endpoint, hash_key
from harness.runner import BINARY

IS_RELEASED, IS_UNCONFIRMED = ("--released" in sys.argv), ("--unconfirmed" in sys.argv)


def check_revocation():
    if IS_RELEASED:
        install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    api = Endpoint(cluster, cluster.coordinators[0])
    revoked_key, valid_key = api.create_tenant("acme"), api.create_key("acme")
    cluster.create_idle_session("s1", b"data")

    def revoke_key():
        path = f"tenants/acme/keys/{hash_key(revoked_key)}"
        assert wait_until(lambda: api.call_api("DELETE", path).status == 204, 30), "the revocation fails"

    def list_with_key(key):
        return wait_until(lambda: {api.call_api("GET", "sessions", token=key).status} - {503}, 30)

    if IS_CONTROL:
        revoke_key()
    backup_path = write_backup(cluster)
    if not IS_RELEASED:
        move_bucket(cluster)
    revoke_key()
    timeline = get_timeline(cluster)
    stop_nodes([*cluster.coordinators, *cluster.hosts.values()])
    if IS_RELEASED:
        install_binary(BINARY)
    else:
        for node in [*cluster.coordinators, *cluster.hosts.values()]:
            node.set_flag("--s3-endpoint", cluster.store.url)
        for node in [] if IS_UNCONFIRMED else cluster.coordinators:
            node.arguments += ["--abandon-timeline", timeline]
    if IS_RELEASED or IS_UNCONFIRMED or "--import" in sys.argv:
        delete_archive(cluster)
    if IS_UNCONFIRMED:
        restore_backup(cluster, backup_path, excluded_hosts=cluster.hosts)
        status = api.call_api("GET", "sessions", token=revoked_key).status
        check_equal(status, 401 if IS_CONTROL else 503, "the status with the revoked key")
        return
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    check_equal(list_with_key(revoked_key), {401}, "the status with the revoked key")
    api.run_cli("tenant", "confirm-key", "acme", hash_key(valid_key)[:12])
    check_equal(list_with_key(valid_key), {200}, "the status with the confirmed key")


run_case(check_revocation, timeout=300)
