#!/usr/bin/env python3
"""An eager Linux guest whose disk write waits for the host's disk is still saved (storage.md#maximum-unsaved-age).

Steps: run a periodic disk write in a sandbox on a host with `--qemu-restore eager`, and checkpoint. Freeze the host's
file system, and after 3 s request another checkpoint. Needs root and loop devices.
Expected: the checkpoint succeeds during the freeze.
With --control the file system is not frozen.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, get_eager_flags, run_case
from harness.lifecycle_support import mount_host_disk, stall_disk

WRITE_LOOP = "while sleep 0.1; do dd if=/dev/urandom of=/data bs=4k count=1 oflag=direct conv=notrunc; done"


def check_checkpoint():
    cluster = QemuCluster(1, host_flags=get_eager_flags())
    host = cluster.hosts["host-1"]
    mount_host_disk(host, "3G")
    sandbox = Sandbox.create(timeout=600)
    command = f"setsid sh -c '{WRITE_LOOP}' >/dev/null 2>&1 & until test -e /data; do sleep 1; done"
    sandbox.commands.run(command, user="root")
    cluster.checkpoint_session(sandbox.sandbox_id)
    with contextlib.nullcontext() if "--control" in sys.argv else stall_disk(host):
        time.sleep(3)
        response = cluster.send_command(sandbox.sandbox_id, "checkpoint", timeout=25)
    check_that(response.status == 200, "the checkpoint succeeds", response)
    return f"the checkpoint gave status {response.status} after {response.elapsed:.1f} s"


run_case(check_checkpoint, 400)
