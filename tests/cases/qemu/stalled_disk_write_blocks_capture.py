#!/usr/bin/env python3
"""A Linux guest whose disk write waits for the host's disk is still saved (storage.md#maximum-unsaved-age).

Steps: run a periodic disk write in a sandbox, and checkpoint. Freeze the host's file system, and after 3 s request
another checkpoint. Then end the freeze, and move the sandbox to the other host.
Needs root and loop devices.
Expected: the checkpoint succeeds during the freeze. Afterwards the guest's writes continue, and each reads back.
With --control the file system is not frozen.
"""

import contextlib
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case
from harness.lifecycle_support import mount_host_disk, stall_disk

LOAD_PROGRAM = """
import mmap, os, time
file, block = os.open("/data", os.O_CREAT | os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 4096)
count = 0
while not os.path.exists("/tmp/stop"):
    block[:] = count.to_bytes(8, "little") * 512
    os.pwritev(file, [block], count * 4096)
    count += 1
    time.sleep(0.1)
for index in range(count):
    os.preadv(file, [block], index * 4096)
    assert block[:] == index.to_bytes(8, "little") * 512
open("/tmp/result", "w").write("intact")
"""


def check_checkpoint():
    cluster = QemuCluster()
    host = cluster.hosts["host-1"]
    mount_host_disk(host, "3G")
    with cluster.exclude_host("host-2"):
        sandbox = Sandbox.create(timeout=600)
    sandbox.files.write("/load.py", LOAD_PROGRAM)
    sandbox.commands.run("setsid python3 /load.py >/dev/null 2>&1 & until test -e /data; do sleep 1; done", user="root")
    cluster.checkpoint_session(sandbox.sandbox_id)
    with contextlib.nullcontext() if "--control" in sys.argv else stall_disk(host):
        time.sleep(3)
        start_time = time.monotonic()
        response = cluster.send_command(sandbox.sandbox_id, "checkpoint", timeout=25)
        figure = f"the checkpoint gave status {response.status} after {time.monotonic() - start_time:.1f} s"
    check_that(response.status == 200, "the checkpoint succeeds", figure)
    time.sleep(2)
    cluster.migrate_sandbox(sandbox)
    command = "touch /tmp/stop; for i in $(seq 30); do test -s /tmp/result && break; sleep 1; done; cat /tmp/result"
    check_equal(get_stdout(sandbox, command, timeout=60), "intact", "the guest reads back its writes")
    return figure


run_case(check_checkpoint, 400)
