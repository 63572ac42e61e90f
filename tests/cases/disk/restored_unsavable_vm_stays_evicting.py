#!/usr/bin/env python3
"""After a restore from a backup, the eviction of a VM with an unsaved page on a bad sector must give up too.

Steps: checkpoint a session, write 1 MiB, and make its last page a bad sector. Restart the agent and restore a
backup, which evicts the VM. Drain the host. Needs root.
Expected: the session is idle or dead within 60 s (storage.md: after three such captures an eviction gives up).
With --control no backup is restored.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, PAGE_BYTES, describe_session
from harness.power_support import move_to_faulty_disk, run_command
from harness.recovery_support import HostSupervisor, restore_backup, stop_witnesses, write_backup

UNSAVED_OFFSET = 32 * MIB


def check_eviction():
    cluster = Cluster(1, SHORT_LEASE_FLAGS)
    host = cluster.hosts["host-1"]
    disk, padding_path = move_to_faulty_disk(host, size_bytes=256 * MIB), host.data_directory / "padding"
    session = cluster.create_session("s1", b"saved", memory_bytes=16 * MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("s1")
    disk.sync_file_system()
    run_command("fallocate", "--length", 64 * MIB, padding_path)
    cluster.write_disk(session, os.urandom(MIB), UNSAVED_OFFSET)
    disk.sync_file_system()
    padding_path.unlink()
    disk.truncate_device(next(host.data_directory.glob("vms/*/s1@*/disk")), UNSAVED_OFFSET + MIB - PAGE_BYTES)
    disk.reclaim_page_cache()
    if not IS_CONTROL:
        HostSupervisor(cluster)
        backup_path = write_backup(cluster)
        stop_witnesses(cluster)
        restore_backup(cluster, backup_path)
    cluster.set_draining(host.name, True)
    is_settled = cluster.wait_for_state("s1", ["idle", "dead"], 60)
    figure = describe_session(cluster, "s1")
    check_that(is_settled, "the session is idle or dead 60 s after the drain", figure)
    return figure


run_case(check_eviction)
