#!/usr/bin/env python3
"""An eager guest on ext4 with data=journal must keep what it writes while its host's device refuses new blocks.

Steps: on an eager QEMU host with its own ext4 file system, mounted with data=journal, write and sync a new file of
8 MiB in the guest while the device, a thin-provisioned volume, is full for 4 s. Evict, and read the file. Needs root.
Expected: no rollback is required, and the file is intact, as on any other ext4 (sandboxes.md: QEMU repeats a failed
write). With --control the file system has data=ordered, and the fault is the same.
With --no-extents it has data=ordered and the block maps of ext3, and the device fails every write instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_eager_flags, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, MKFS_ARGUMENTS, move_to_faulty_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

HAS_BLOCK_MAPS = "--no-extents" in sys.argv[1:]
WRITE_COMMAND = "sleep 1; dd if=/dev/shm/new of=file bs=1M conv=fsync; touch /dev/shm/done"
READ_COMMAND = (
    "until [ -e /dev/shm/done ]; do sleep 1; done; dd if=file bs=1M iflag=direct | cmp - /dev/shm/new; echo $?"
)


def check_writes():
    cluster = QemuCluster(1, host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()}")
    host = cluster.hosts["host-1"]
    if HAS_BLOCK_MAPS:
        MKFS_ARGUMENTS["ext4"].append("-O^extent,^64bit")
    data_mode = "ordered" if IS_CONTROL or HAS_BLOCK_MAPS else "journal"
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, mount_options=f"commit=300,data={data_mode}")
    sandbox = Sandbox.create("base", timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("head -c 8M /dev/urandom > /dev/shm/new; sync")
    cluster.checkpoint_session(session_id)
    disk.sync_file_system()
    sandbox.commands.run(WRITE_COMMAND, background=True)
    with disk.fail_writes() if HAS_BLOCK_MAPS else disk.exhaust_pool():
        time.sleep(3)
        disk.reclaim_page_cache(host.list_vms())
    cluster.send_command(session_id, "evict")
    assert cluster.wait_for_state(session_id, ["idle"], 60), "the session is not idle"
    description = describe_session(cluster, session_id)
    if check_that(not cluster.get_session(session_id)["rollback_required"], "the VM is saved", description):
        check_equal(sandbox.commands.run(READ_COMMAND).stdout.strip(), "0", "the exit status of cmp")
    return description


run_case(check_writes, 88)
