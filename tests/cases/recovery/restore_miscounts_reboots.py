#!/usr/bin/env python3
"""A restore must neither count a guest's reboot twice nor lower `reboot_count`. Needs root.

Steps: create two Linux sessions. Reboot `twice` and take a backup. Reboot `lowered` and evict it. Restore the backup.
The archived log is deleted before the restore, which therefore searches the store.
Expected: `twice` has a reboot_count of 1, and `lowered` of at least 1, unless the restore raises both counts far above
all earlier values, as it does for rollback_count.
With --control both are rebooted and evicted before the backup.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import SHORT_LEASE_FLAGS, QemuCluster, capture_result, check_that, run_case, wait_until
from harness.leads_support import IS_CONTROL
from harness.recovery_support import HostSupervisor, delete_archive, restore_backup, write_backup


def reboot_guest(cluster, sandbox):
    capture_result(sandbox.commands.run, "echo b > /proc/sysrq-trigger", user="root", timeout=5)
    assert wait_until(lambda: cluster.get_session(sandbox.sandbox_id)["reboot_count"] == 1, 60), "no reboot after 60 s"
    assert wait_until(lambda: capture_result(sandbox.files.exists, "/etc") is True, 90, 1), "no boot after 90 s"


def check_reboot_counts():
    cluster = QemuCluster(1, coordinator_flags=SHORT_LEASE_FLAGS)
    HostSupervisor(cluster)
    twice, lowered = (Sandbox.create("base", timeout=600) for _ in range(2))
    reboot_guest(cluster, twice)
    backup_path = write_backup(cluster)
    reboot_guest(cluster, lowered)
    cluster.evict_session(lowered.sandbox_id)
    if IS_CONTROL:
        cluster.evict_session(twice.sandbox_id)
        backup_path = write_backup(cluster)
    delete_archive(cluster)
    restore_backup(cluster, backup_path)
    assert cluster.wait_for_state(twice.sandbox_id, ["idle"], 90), "the adopted VM is not saved after 90 s"
    counts = [cluster.get_session(sandbox.sandbox_id)["reboot_count"] for sandbox in (twice, lowered)]
    for name, count in zip(("twice", "lowered"), counts, strict=False):
        check_that(count == 1 or count > 1 << 32, f"reboot_count of `{name}` after one reboot", count)
    return f"reboot counts {counts} after one reboot each"


run_case(check_reboot_counts, timeout=360)
