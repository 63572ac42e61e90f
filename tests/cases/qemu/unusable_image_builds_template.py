#!/usr/bin/env python3
"""`template build` must refuse a root file system in which no command can run, and name the cause.

Steps: build a template from the Debian archive without bash, as in Alpine. Build another from an archive in the layout
of `docker save`, which holds the root file system as a layer. If a build succeeds, run `echo` in a sandbox.
Expected: the build fails and names bash, or the command runs.
With --control the only archive is an unmodified copy.
"""

import shutil
import subprocess
import sys
import tarfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, check_that, run_case
from harness.qemu import QEMU_ARGUMENTS
from harness.runner import GUEST_DIRECTORY

DEBIAN_DIRECTORY = GUEST_DIRECTORY / "debian"
BUILD_FLAGS = ["--kernel", DEBIAN_DIRECTORY / "vmlinuz", "--kernel-modules", DEBIAN_DIRECTORY / "modules"]
BUILD_FLAGS += ["--guest-programs", GUEST_DIRECTORY / "guest", "--memory=512MiB", "--disk=1GiB", *QEMU_ARGUMENTS]


def copy_archive(path: Path) -> None:
    shutil.copy(DEBIAN_DIRECTORY / "rootfs.tar", path)


def write_archive_without_bash(path: Path) -> None:
    copy_archive(path)
    subprocess.run(["tar", "--delete", "--file", path, "./usr/bin/bash"], check=True)


def write_layered_archive(path: Path) -> None:
    with tarfile.open(path, "w") as archive:
        archive.add(DEBIAN_DIRECTORY / "rootfs.tar", f"blobs/sha256/{'0' * 64}")


def check_builds() -> None:
    cluster = QemuCluster(1)
    path = cluster.directory / "rootfs.tar"
    writers = {"no-bash": write_archive_without_bash, "saved": write_layered_archive}
    for name, write_archive in ({"copy": copy_archive} if "--control" in sys.argv else writers).items():
        write_archive(path)
        result = cluster.run_cli(
            "template", "build", name, "--rootfs", path, *BUILD_FLAGS, *cluster.store_arguments, timeout=300
        )
        if result.returncode == 0:
            output = capture_result(lambda: Sandbox.create(name).commands.run("echo ok").stdout)
            check_equal(output, "ok\n", f"{name}: the build succeeded, and a command runs")
        else:
            check_that("/bin/bash" in result.stderr, f"{name}: the error names bash", result.stderr[-380:])


run_case(check_builds, timeout=400)
