#!/usr/bin/env python3
"""Damage in the archive should be reported or repaired while the replicas can still replace it.

recovery.md documents the refusal, but "keeps every confirmed create, save" needs an archive that something checks.
Steps: take a backup, and damage one archive segment that is not the last. Restart the replicas, take a named snapshot,
and run `fleet verify` and `fleet status`. Erase the replicas and recover. If that is refused, import the backup as its
message says.
Expected: one of the two commands reports the damage, or the named snapshot exists afterwards.
With --control nothing is damaged.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.data_support import invert_bytes
from harness.recovery_support import (
    HostSupervisor,
    allow_import,
    finish_recovery,
    restore_backup,
    start_restore,
    wait_for_archive,
    write_backup,
)
from harness.store_support import IS_CONTROL, SMALL_SIZES, restart_node


def check_named_snapshot():
    cluster = Cluster(1, "--suspect-timeout 3s --lease-duration 6s")
    for session_id in ("work", "other"):
        cluster.create_idle_session(session_id, b"data", **SMALL_SIZES)
    backup_path = write_backup(cluster)
    wait_for_archive(cluster)
    if not IS_CONTROL:
        invert_bytes(cluster.list_objects("%2Flog%2F")[-3], 40, 4)
    for node in cluster.coordinators:
        restart_node(node)
    assert (response := cluster.send_command("work", "snapshots", {"name": "kept"})).status == 201, response
    exit_codes = [cluster.verify_fleet().returncode, cluster.run_cli("fleet", "status").returncode]
    HostSupervisor(cluster)
    start_restore(cluster, backup_path)
    if not (is_replayed := finish_recovery(cluster, 25)):
        allow_import(cluster)
        restore_backup(cluster, backup_path)
    status = cluster.call_api("GET", "snapshots/kept").status
    figure = f"verify and status exit with {exit_codes}; replayed: {is_replayed}; the named snapshot gives {status}"
    check_that(any(exit_codes) or status == 200, "the damage is reported or harmless", figure)
    return figure


run_case(check_named_snapshot)
