#!/usr/bin/env python3
"""A bucket that only a trial restore has accepted must not be confirmed after a move that all hosts know of.

Steps: take a backup with RELEASED_PROGRAM, and upgrade. While the cluster is stopped, restore the backup on other data
directories into an empty bucket with --abandon-timeline. Move the original cluster into that bucket and then into a
third, without a seal, and save "new". Restore the backup with the second bucket and the flag.
Expected: no read lacks the saved write (P1), because the flag names another timeline.
--control omits the trial restore. --sealed seals the second bucket.
Needs RELEASED_PROGRAM, the binary of 9804ebf, whose backups have no timeline.
"""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL
from harness.former_bucket_support import read_after_recovery
from harness.move_support import (
    NO_TIMELINE,
    abandon_bucket,
    get_recovery_error,
    move_bucket,
    start_empty_store,
    stop_nodes,
)
from harness.operator_support import install_binary
from harness.recovery_support import HostSupervisor, start_restore, write_backup
from harness.runner import BINARY


def run_trial_restore(cluster, backup_path):
    for node in cluster.coordinators:
        node.set_flag("--data-dir", cluster.directory / f"{node.name}.trial")
        node.start_process("--restore", backup_path, "--restore-without-archive", "--abandon-timeline", NO_TIMELINE)
        node.set_flag("--data-dir", node.data_directory)
    assert wait_until(lambda: cluster.list_objects("restores"), 30), "the trial restore has stored no counter floor"
    stop_nodes(cluster.coordinators, signal.SIGKILL)


def check_restore():
    install_binary(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    cluster.create_idle_session("work", b"old")
    backup_path = write_backup(cluster)
    stop_nodes(cluster.nodes[::-1])
    install_binary(BINARY)
    first_store, cluster.store = cluster.store, start_empty_store(cluster)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", cluster.store.url)
    if not IS_CONTROL:
        run_trial_restore(cluster, backup_path)

    stop_nodes([cluster.store])
    shutil.copytree(first_store.data_directory, cluster.store.data_directory, dirs_exist_ok=True)
    for node in (cluster.store, *cluster.nodes[1:]):
        node.start_process()
    assert all(node.wait_until_ready() for node in cluster.nodes[1:]), "the first move has failed"
    cluster.create_idle_session("other", b"other")
    move_bucket(cluster, is_sealed="--sealed" in sys.argv)
    cluster.write_disk(cluster.resume_session("work"), b"new", MIB)
    cluster.evict_session("work")
    time.sleep(2)

    stop_nodes(cluster.nodes[1:], signal.SIGKILL)
    for node in cluster.nodes[1:]:
        node.set_flag("--s3-endpoint", cluster.store.url)
    abandon_bucket(cluster, NO_TIMELINE, cluster.coordinators[2:])
    HostSupervisor(cluster)
    start_restore(cluster, backup_path)
    data = read_after_recovery(cluster, 25)
    check_that(data in (None, b"new"), "the former bucket gives no stale read", f"{data} {get_recovery_error(cluster)}")


run_case(check_restore)
