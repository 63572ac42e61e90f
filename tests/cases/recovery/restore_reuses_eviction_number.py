#!/usr/bin/env python3
"""After a restore, an old snapshot must not count as a later eviction's final one (concepts.md P5).

Steps: checkpoint a session and take a backup. Evict the session twice, and resume it each time before the eviction
ends; the second snapshot is stored by then. Write 16 MiB. Limit the store's upload bandwidth, restore the backup, and
accept the rollback, which continues on the same VM. Write again, and evict. During that upload kill the host's agent
and VMs, as a power loss does, and restart the agent.
Expected: the session has `rollback_required`, or a resume returns the last write.
Options: --control takes the backup after the two evictions, so that the restore does not lower their count.
With --pins the host has the default settings. It loses its cache before each eviction, which then reads the store.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.data_support import HAS_PINS, READ_BACK_FLAGS, restart_agent
from harness.recovery_support import HostSupervisor, restore_backup, write_backup

IS_CONTROL = "--control" in sys.argv


def get_snapshot_id(cluster):
    return cluster.get_session("s")["saved_snapshot"]["id"]


def check_reused_eviction_number():
    cluster = Cluster(1, SHORT_LEASE_FLAGS, READ_BACK_FLAGS)
    supervisor, host = HostSupervisor(cluster), cluster.hosts["host-1"]
    session = cluster.create_session("s", os.urandom(16 * MIB), memory_bytes=MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("s")
    backup_path = write_backup(cluster)
    cluster.set_store_profile(download_bandwidth="2MB")  # The read-back of an eviction takes 8 s.
    for index in (1, 2):
        if HAS_PINS:
            supervisor.excluded.add(host.name)
            restart_agent(host, erases_cache=True)
            supervisor.excluded.clear()
            session = cluster.resume_session("s")
        cluster.write_disk(session, f"before eviction {index}".encode())
        previous_id = get_snapshot_id(cluster)
        cluster.send_command("s", "evict")
        assert wait_until(lambda: get_snapshot_id(cluster) != previous_id, 20), "the eviction stored no snapshot"
        assert cluster.get_session("s")["state"] == "evicting", "the eviction ended before the resume"
        session = cluster.resume_session("s")
    old_id = get_snapshot_id(cluster)
    if IS_CONTROL:
        backup_path = write_backup(cluster, "later.bin")
    cluster.write_disk(session, os.urandom(16 * MIB), 16 * MIB)
    cluster.set_store_profile(upload_bandwidth="500kB")  # An upload of 16 MiB takes 33 s.
    restore_backup(cluster, backup_path)
    response = cluster.accept_rollback("s")
    assert response.status == 200, f"resume with allow_rollback: {response}"
    assert cluster.read_disk("s", 4096, 16 * MIB).body != bytes(4096), "the restore did not adopt the VM"
    cluster.write_disk(response.json, b"after the restore")
    cluster.send_command("s", "evict")
    assert get_snapshot_id(cluster) == old_id, "an upload ended before the crash"
    supervisor.excluded.add(host.name)
    host.crash_host()
    cluster.set_store_profile()
    supervisor.excluded.clear()
    assert cluster.wait_for_state("s", ["idle"]), "the session is not idle 60 s after the crash"
    is_required, data = cluster.get_session("s")["rollback_required"], cluster.read_disk("s", 17)
    figure = f"rollback_required={is_required}, snapshot {get_snapshot_id(cluster)}, read {data}"
    check_that(is_required or data.body == b"after the restore", "no acknowledged write is lost silently", figure)
    return figure


run_case(check_reused_eviction_number, 180)
