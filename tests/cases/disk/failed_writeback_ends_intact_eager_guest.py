#!/usr/bin/env python3
"""An eager guest whose memory and disk are intact must not exit because the supervisor's second copy has lost a page.

Steps: on an eager QEMU host with its own ext4 file system, write 8 MiB to the guest's memory, let the host's file
system reach the device, and checkpoint. The device fails its writes for 1 s while the kernel writes back the pages that
this checkpoint put into the supervisor's `memory` file, and the kernel drops them from its cache. QEMU never reads
that file. After the fault, write and sync a new file in the guest, and read both. Evict, and resume on another host.
Needs root.
Expected: no rollback is required, and both files are intact.
Options: --control lets the device work. --thin exhausts a thin volume instead of failing every write.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_equal, check_that, get_eager_flags, run_case
from harness.guests_support import describe_session, read_with_rollback
from harness.power_support import IS_CONTROL, move_to_faulty_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

READ_COMMAND = "cat later 2>&1; md5sum /dev/shm/data"


def check_eager_guest():
    cluster = QemuCluster(2, host_flags=f"{NO_CHECKPOINT_FLAGS} {get_eager_flags()}")
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, mount_options="commit=300,nodioread_nolock")
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create("base", timeout=600)
    session_id = sandbox.sandbox_id
    sandbox.commands.run("head -c 8M /dev/urandom > /dev/shm/data; sync")
    disk.sync_file_system()
    cluster.checkpoint_session(session_id)
    time.sleep(3)  # A background sync of the agent must not fall into the fault.
    fault = disk.exhaust_pool() if "--thin" in sys.argv else disk.fail_writes()
    with contextlib.nullcontext() if IS_CONTROL else fault:
        disk.reclaim_page_cache(host.list_vms())
    disk.reclaim_page_cache(host.list_vms())
    time.sleep(2)
    (host.data_directory / "probe").write_text("the file system is still writable")
    # These fail, as a setup error, if the fault also hit QEMU's own copy of the disk.
    sandbox.commands.run("echo acknowledged > later; sync")
    expected_output = sandbox.commands.run(READ_COMMAND).stdout
    cluster.evict_session(session_id)
    description = describe_session(cluster, session_id)
    is_saved = check_that(not cluster.get_session(session_id)["rollback_required"], "the VM is saved", description)
    if is_saved:
        cluster.resume_session(session_id, host="host-2")
    check_equal(read_with_rollback(cluster, sandbox, READ_COMMAND, 60), expected_output, "the files after the resume")
    return description


run_case(check_eager_guest, 240, host_options=["no_peer_reads"])
