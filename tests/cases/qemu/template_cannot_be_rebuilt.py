#!/usr/bin/env python3
"""A template name must be reusable for a new image, while its paused sandboxes keep the former one.

Steps: pause a sandbox of `base`, the SDKs' default. Build `base` again with one more file. Create a sandbox, and
connect to the paused one.
Expected (sandboxes.md: "a rebuild changes only new sessions"): only the new sandbox has the file.
With --control the second template has another name.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, run_case
from harness.image_support import create_member, run_template_build, write_rootfs

NAME = "base-2" if "--control" in sys.argv else "base"


def check_rebuild() -> str:
    cluster = QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.pause(request_timeout=120)
    rootfs = write_rootfs(cluster.directory / "rootfs.tar", [create_member("opt/added")])
    result = run_template_build(cluster, NAME, rootfs)
    if check_that(result.returncode == 0, "the second build succeeds", result.stderr[-200:]):
        check_equal(Sandbox.create(NAME).files.exists("/opt/added"), True, "the file in a new sandbox")
    check_equal(sandbox.connect().files.exists("/opt/added"), False, "the file in the paused sandbox")
    return f"the build exited with {result.returncode}"


run_case(check_rebuild, timeout=400)
