#!/usr/bin/env python3
"""A guest's user must be able to mount sysfs in a new user and network namespace, as rootless sandboxes do.

Steps: as the default user, call unshare(CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWNET), and mount sysfs at /sys.
Expected: the mount succeeds, as on any Linux system.
Options: --control first unmounts /sys/power as root.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case

PROGRAM = """
import ctypes, os
libc = ctypes.CDLL(None, use_errno=True)
MS_NOATIME = 1024
for flags in (0, MS_NOATIME):
    result = libc.mount(b"sysfs", b"/sys", b"sysfs", ctypes.c_ulong(flags), None)
    print(f"flags={flags}:", "mounted" if result == 0 else os.strerror(ctypes.get_errno()))
"""


def check_sysfs_mount():
    QemuCluster(host_count=1)
    sandbox = Sandbox.create(timeout=600)
    sandbox.files.write("program.py", PROGRAM)
    if "--control" in sys.argv:
        sandbox.commands.run("""python3 -c 'import ctypes; ctypes.CDLL(None).umount(b"/sys/power")'""", user="root")
    output = sandbox.commands.run("unshare --map-root-user --mount --net python3 program.py").stdout
    check_that("mounted" in output, "sysfs is mounted", output.splitlines())


run_case(check_sysfs_mount)
