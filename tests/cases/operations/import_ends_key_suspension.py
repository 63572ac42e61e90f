#!/usr/bin/env python3
"""A key opens nothing after its revocation's reply, whatever a later recovery has lost (deploy.md: Keys).

Steps: add a key, take a backup, move to another bucket, and revoke the key. Lose that bucket and the replicas, and
recover from the former bucket with --abandon-timeline, which suspends the key. Then lose the replicas and the archive,
and import the same backup.
Expected: the key gets 401. With --control the revocation precedes the move.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, run_case, wait_until
from harness.move_support import get_timeline, move_bucket, remove_recovery_flags, stop_nodes
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup
from harness.region_support import IS_CONTROL, Endpoint, hash_key


def check_revocation():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    api = Endpoint(cluster, cluster.coordinators[0])
    key = api.create_tenant("acme")
    cluster.create_idle_session("s1", b"data")
    backup_path = write_backup(cluster)

    def revoke_key():
        path = f"tenants/acme/keys/{hash_key(key)}"
        assert wait_until(lambda: api.call_api("DELETE", path).status == 204, 30), "the revocation fails"

    def list_with_key():
        return wait_until(lambda: {api.call_api("GET", "sessions", token=key).status} - {503}, 30)

    if IS_CONTROL:
        revoke_key()
    new_store = move_bucket(cluster)
    revoke_key()
    timeline, nodes = get_timeline(cluster), [*cluster.coordinators, *cluster.hosts.values()]
    stop_nodes([*nodes, new_store])
    for node in nodes:
        node.set_flag("--s3-endpoint", cluster.store.url)
    for node in cluster.coordinators:
        node.arguments.append(f"--abandon-timeline={timeline}")
    HostSupervisor(cluster)
    restore_backup(cluster, backup_path)
    assert list_with_key() == {401}, "the key works before the import"
    cluster.create_idle_session("s2", b"data")

    stop_nodes(cluster.coordinators)
    for node in cluster.coordinators:
        remove_recovery_flags(node)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    check_equal(list_with_key(), {401}, "the status with the revoked key")


run_case(check_revocation, timeout=300)
