#!/usr/bin/env python3
"""Root in a sandbox must be able to use FUSE, overlayfs and loop devices, whose modules are in `--kernel-modules`.

Reports: https://github.com/docker/sbx-releases/issues/253, https://github.com/mitos-run/mitos/issues/792
Steps: in a sandbox of the Debian template, as root, open /dev/fuse and /dev/loop-control, and mount an overlay. Migrate
the sandbox and repeat that.
Expected: all succeed.
With --control the case first uploads the three modules from the same tree, and loads them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case
from harness.image_support import DEBIAN_DIRECTORY

PROGRAM = """
import ctypes, os, sys, tempfile
libc = ctypes.CDLL(None, use_errno=True)
SYS_FINIT_MODULE = 313
def check_result(result):
    if result != 0:
        raise OSError(os.strerror(ctypes.get_errno()))
if sys.argv[1].endswith(".ko"):
    check_result(libc.syscall(SYS_FINIT_MODULE, os.open(sys.argv[1], os.O_RDONLY), b"", 0))
elif sys.argv[1] == "overlay":
    options = ",".join(f"{name}dir={tempfile.mkdtemp()}" for name in ("lower", "upper", "work"))
    check_result(libc.mount(b"overlay", tempfile.mkdtemp().encode(), b"overlay", 0, options.encode()))
else:
    os.open(sys.argv[1], os.O_RDWR)
print("ok")
"""
FEATURES = ["/dev/fuse", "/dev/loop-control", "overlay"]


def check_modules() -> str:
    cluster = QemuCluster(2)
    sandbox = Sandbox.create()
    sandbox.files.write("/root/probe.py", PROGRAM)

    def run_probe(argument: str) -> object:
        return get_stdout(sandbox, f"python3 probe.py {argument} 2>&1 | tail -1", user="root")

    for name in ("fuse.ko", "loop.ko", "overlay.ko"):
        path = next((DEBIAN_DIRECTORY / "modules").rglob(name))
        if "--control" in sys.argv:
            sandbox.files.write(f"/root/{name}", path.read_bytes())
            assert run_probe(name) == "ok\n", f"cannot load {name}"
    results = [check_equal(run_probe(it), "ok\n", it) for it in FEATURES]
    cluster.migrate_sandbox(sandbox)
    for feature in FEATURES:
        check_equal(run_probe(feature), "ok\n", f"{feature} after a migration")
    return f"{sum(results)} of {len(results)} features work"


run_case(check_modules, timeout=300)
