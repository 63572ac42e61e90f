#!/usr/bin/env python3
"""An eager guest on Btrfs must keep its unsaved work if its host's disk loses only pages that are saved.

Steps: on an eager QEMU host with its own Btrfs file system, let that reach the device. Write and sync
8 MiB in the guest, checkpoint, and write to the guest's memory. The device fails its writes for 1 s while the kernel
writes those 8 MiB of QEMU's disk back, and the kernel drops them from its cache. Evict. Needs root and mkfs.btrfs.
Expected: no rollback is required, and both files are intact.
With --control the device works.
"""

import contextlib
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_eager_flags, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk, wait_for_position_write
from harness.qemu_support import NO_CHECKPOINT_FLAGS

READ_COMMAND = "md5sum saved /dev/shm/unsaved"


def check_unsaved_work():
    cluster = QemuCluster(1, host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()}")
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, mount_options="commit=300", file_system="btrfs")
    sandbox = Sandbox.create("base", timeout=600)
    disk.sync_file_system()
    sandbox.commands.run("head -c 8M /dev/urandom > saved; sync")
    cluster.checkpoint_session(sandbox.sandbox_id)
    expected_output = sandbox.commands.run(f"echo work > /dev/shm/unsaved; {READ_COMMAND}").stdout
    wait_for_position_write(host)
    with contextlib.nullcontext() if IS_CONTROL else disk.fail_writes():
        disk.reclaim_page_cache(host.list_vms())
    disk.reclaim_page_cache(host.list_vms())
    cluster.send_command(sandbox.sandbox_id, "evict")
    assert cluster.wait_for_state(sandbox.sandbox_id, ["idle"], 60), "the session is not idle"
    description = describe_session(cluster, sandbox.sandbox_id)
    if check_that(not cluster.get_session(sandbox.sandbox_id)["rollback_required"], "the VM is saved", description):
        check_equal(sandbox.commands.run(READ_COMMAND).stdout, expected_output, "the files after the resume")
    return description


run_case(check_unsaved_work)
