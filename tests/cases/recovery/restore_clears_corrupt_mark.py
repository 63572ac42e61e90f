#!/usr/bin/env python3
"""A restore must not record a capture of a corrupt snapshot as intact, so that a rollback destroys the only good copy.

Steps: save 32 MiB, resume on host-1, and let it load all pages. Kill the replicas during a checkpoint's upload, and
the agent after it. Damage one page of the saved snapshot, verify the session, take a backup and restore it. Accept the
rollback, and start the agent again.
The archived log is deleted before each restore, which therefore searches the store.
Expected: the rollback is refused, as before the restore, and the VM on host-1 returns the saved data.
With --late the checkpoint follows the backup, and its manifest is missing until the restored session is verified.
With --control no page is damaged, and the rollback succeeds.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, check_equal, check_that, run_case, start_task, wait_until
from harness.clients_support import S3Cluster
from harness.data_support import IS_CONTROL, describe_session, find_pack, invert_bytes
from harness.leads_support import start_agent, stop_agent
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, wait_for_recovery, write_backup


def list_manifests(cluster):
    return {key for key in cluster.list_keys() if key.endswith(".manifest")}


def damage_and_verify(cluster, data):
    if not IS_CONTROL:
        invert_bytes(*find_pack(cluster, "s1", data[15 * MIB : 15 * MIB + 64]))
    cluster.send_command("s1", "verify", {}, timeout=60)
    figure = describe_session(cluster, "s1")
    assert IS_CONTROL or "integrity=corrupt" in figure, figure


def restore_with_unrecorded_capture(cluster, supervisor, data):
    manifests = list_manifests(cluster)
    cluster.set_store_profile(upload_bandwidth=MIB)
    start_task(cluster.send_command, "s1", "checkpoint")
    time.sleep(1.5)
    for node in cluster.coordinators:
        node.stop_process()
    assert wait_until(lambda: list_manifests(cluster) - manifests, 30), "the checkpoint stored no manifest"
    stop_agent(cluster, supervisor, "host-1")
    cluster.set_store_profile()
    for node in cluster.coordinators:
        node.start_process()
    wait_for_recovery(cluster)
    damage_and_verify(cluster, data)
    backup_path = write_backup(cluster)
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1"])


def restore_with_missing_manifest(cluster, supervisor, data):
    manifests, backup_path = list_manifests(cluster), write_backup(cluster)
    cluster.checkpoint_session("s1")
    stop_agent(cluster, supervisor, "host-1")
    [key] = list_manifests(cluster) - manifests
    manifest = cluster.call_s3("GET", key).body
    cluster.call_s3("DELETE", key)
    delete_archive(cluster)
    restore_backup(cluster, backup_path, excluded_hosts=["host-1"])
    damage_and_verify(cluster, data)
    cluster.call_s3("PUT", key, body=manifest)


def check_rollback():
    cluster, data = S3Cluster(2, SHORT_LEASE_FLAGS, "--cache-size 0"), os.urandom(32 * MIB)
    supervisor, host = HostSupervisor(cluster), cluster.hosts["host-1"]
    with cluster.exclude_host("host-1"):
        cluster.create_idle_session("s1", data)
    session = cluster.resume_session("s1", host="host-1")
    # A read would add the pages to the working set, whose damage fails the restore.
    metric_name = "sandplane_host_restore_store_dependence_seconds_count"
    assert wait_until(lambda: cluster.get_metrics(host)[metric_name], 30), "the background load has not ended"
    cluster.write_disk(session, os.urandom(4 * MIB), 48 * MIB)
    restore = restore_with_missing_manifest if "--late" in sys.argv else restore_with_unrecorded_capture
    restore(cluster, supervisor, data)
    figure = f"after the restore: {describe_session(cluster, 's1')}"
    status = cluster.accept_rollback("s1").status
    check_equal(status == 200, IS_CONTROL, f"the rollback gets {status}, and succeeds only with an intact snapshot")
    start_agent(cluster, supervisor, "host-1")
    if status != 200:
        assert cluster.wait_for_state("s1", ["idle"]), describe_session(cluster, "s1")
        cluster.accept_rollback("s1")
    response = cluster.read_disk("s1", len(data), timeout=20)
    check_that(response.body == data, "the saved data is readable", f"status {response.status}")
    return f"{figure}; rollback {status}; read {response.status}"


run_case(check_rollback)
