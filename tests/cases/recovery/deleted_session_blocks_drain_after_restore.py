#!/usr/bin/env python3
"""After a restore, the partly loaded VM of a deleted session must not stay `evicting` and block its host's drain.

Steps: resume a saved session from a slow store, write to it, and take a backup. Kill its agent; the VM survives.
Delete the session, and wait until its objects are gone. Remove the store's limit, restore the backup, start the agent
and drain its host.
Expected: within 45 s the session is settled or absent, and the host is `drained`.
With --control the session is not deleted.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.recovery_support import HostSupervisor, restore_backup, write_backup


def check_adopted_vm():
    cluster = Cluster(1, coordinator_flags=SHORT_LEASE_FLAGS, host_flags="--cache-size 0")
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("victim", os.urandom(32 * MIB))
    cluster.set_store_profile(download_bandwidth="500kB")
    cluster.write_disk(cluster.resume_session("victim"), bytes([1]) * 4096, 64 * MIB)
    backup_path = write_backup(cluster)
    host.stop_process()
    cluster.set_store_profile()
    if "--control" not in sys.argv:
        is_deleted = wait_until(lambda: cluster.call_api("DELETE", "sessions/victim").status == 204, 40)
        assert is_deleted, "the delete did not give 204"

        def list_packs():
            return [path for path in cluster.list_objects("victim") if "sessions" in path.name]

        assert wait_until(lambda: not list_packs(), 20), f"objects remain: {list_packs()}"
    restore_backup(cluster, backup_path, excluded_hosts=[host.name])
    HostSupervisor(cluster)
    assert wait_until(lambda: cluster.get_host(host.name).get("state") == "ready", 30), "host-1 is not ready"
    wait_until(lambda: cluster.get_host(host.name)["vm_count"] or not host.list_vms(), 10)
    cluster.set_draining(host.name, True)

    is_drained = wait_until(lambda: cluster.is_host_drained(host.name) and not host.list_vms(), 45)
    state = cluster.get_session("victim").get("state")
    check_that(state in (None, "idle", "dead"), "the session is settled", state)
    check_that(is_drained, "the host is drained", cluster.get_host(host.name))
    return f"session: {state}; host: {cluster.get_host(host.name)['state']}"


run_case(check_adopted_vm)
