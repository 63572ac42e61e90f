#!/usr/bin/env python3
"""The eviction of an eager Linux guest whose host's file system has aborted must end.

Steps: on an eager QEMU host with Btrfs, the guest writes and syncs a new file while the device, a thin-provisioned
volume, is full for 4 s. Btrfs aborts, and uncached reads give EIO. Evict. Needs root.
Expected: the session is idle or dead within 70 s (storage.md: after three unreadable captures an eviction gives up).
With --ext4 an ext4 file system is shut down instead. With --lazy the host has the default restore mode.
With --control the device does not fail.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_that, get_eager_flags, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

IS_EXT4 = "--ext4" in sys.argv
WRITE_COMMAND = "for i in $(seq 100); do head -c 64K /dev/urandom > file$i; sync; sleep 0.05; done"


def check_eviction():
    cluster = QemuCluster(1, host_flags=f"{NO_CHECKPOINT_FLAGS} {'' if '--lazy' in sys.argv else get_eager_flags()}")
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host, size_bytes=2048 * MIB, file_system="ext4" if IS_EXT4 else "btrfs")
    sandbox = Sandbox.create("base", timeout=600)
    session_id = sandbox.sandbox_id
    cluster.checkpoint_session(session_id)
    disk.sync_file_system()
    sandbox.commands.run(WRITE_COMMAND, background=True)
    time.sleep(1)
    with contextlib.nullcontext() if IS_CONTROL or IS_EXT4 else disk.exhaust_pool():
        time.sleep(3)
        capture_result(disk.reclaim_page_cache, host.list_vms())
    if IS_EXT4 and not IS_CONTROL:
        disk.shut_down_file_system()
    cluster.send_command(session_id, "evict")
    is_settled = cluster.wait_for_state(session_id, ["idle", "dead"], 70)
    figure = describe_session(cluster, session_id)
    check_that(is_settled, "the session is idle or dead 70 s after the evict", figure)
    print(*host.log_path.read_text().splitlines()[-2:], sep="\n")
    return figure


run_case(check_eviction, 200)
