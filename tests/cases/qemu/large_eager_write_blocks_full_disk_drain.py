#!/usr/bin/env python3
"""A drain must empty a full host whose eager guest has more unsaved disk writes than memory.

Steps: run a sandbox with 128 MiB of memory on a host with eager restores, whose data directory is a tmpfs. Write
144 MiB to the guest's disk. Make the host's file system full, drain the host and wait for 25 s. Then add space.
Expected: the host is drained while its disk is still full (runbook.md: "Evictions need no space").
With --control the guest writes 16 MiB.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, check_that, get_eager_flags, run_case, wait_until
from harness.data_support import IS_CONTROL, fill_disk
from harness.power_support import run_command
from harness.qemu_support import NO_CHECKPOINT_FLAGS

DISK_SIZE = "2G"
WRITE_MIB = 16 if IS_CONTROL else 144


def check_large_eager_write():
    host_flags = f"--cache-size 0B {NO_CHECKPOINT_FLAGS} {get_eager_flags()}"
    cluster = QemuCluster(1, memory="128MiB", host_flags=host_flags, disk_sizes={"host-1": DISK_SIZE})
    host, sandbox = cluster.hosts["host-1"], Sandbox.create(timeout=600, request_timeout=120)
    sandbox.commands.run(f"yes | dd of=data bs=1M count={WRITE_MIB} iflag=fullblock conv=fsync", timeout=90)
    used_bytes = shutil.disk_usage(host.data_directory).used
    run_command("mount", "-o", f"remount,size={used_bytes + 8 * MIB}", host.data_directory)
    fill_disk(host)
    cluster.set_draining(host.name, True)
    is_drained = wait_until(lambda: cluster.is_host_drained(host.name), 25, 0.5)
    state = cluster.get_session(sandbox.sandbox_id)["state"]
    check_that(is_drained, "the host is drained", f"state={state}")
    run_command("mount", "-o", f"remount,size={DISK_SIZE}", host.data_directory)
    assert wait_until(lambda: cluster.is_host_drained(host.name), 60, 0.5), "not drained 60 s after space was added"
    return f"{WRITE_MIB} MiB written; the session was {state} on the full disk of {used_bytes // MIB} MiB"


run_case(check_large_eager_write)
