#!/usr/bin/env python3
"""A host must refuse an eager restore on a volatile overlayfs that has a device, and the session must stay intact.

Steps: write a file in an eager guest, and evict it. Move the host to a volatile overlayfs on ext4, and resume the
session. Restart the host with lazy restores, and read the file. Needs root.
Expected: the first resume fails, and the host logs the reason. No rollback is required, and the file is intact.
The first resume succeeds with --control, which uses a plain tmpfs, and with --buffered, with which the host has
`--qemu-restore eager-buffered`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import MIB, QemuCluster, capture_result, check_equal, check_that, get_eager_flags, run_case
from harness.guests_support import describe_session
from harness.power_support import IS_CONTROL, move_to_faulty_disk, move_to_overlay, run_command
from harness.processes import enter_mount_namespace

sys.argv.append("--volatile")


def check_refusal():
    cluster = QemuCluster(1, host_flags=get_eager_flags())
    host = cluster.hosts["host-1"]
    sandbox = Sandbox.create("base", timeout=600)
    sandbox.commands.run("echo work > file")
    cluster.send_command(sandbox.sandbox_id, "evict")
    assert cluster.wait_for_state(sandbox.sandbox_id, ["idle"], 60), "the session is not idle"
    if IS_CONTROL:
        host.stop_process()
        enter_mount_namespace()
        run_command("mount", "-t", "tmpfs", "tmpfs", host.data_directory)
        host.start_process()
        assert host.wait_until_ready(), "the host is not ready on tmpfs"
    else:
        move_to_faulty_disk(host, size_bytes=2048 * MIB)
        if "--buffered" in sys.argv:
            host.set_flag("--qemu-restore", "eager-buffered")
        move_to_overlay(host)
    result = capture_result(lambda: Sandbox.connect(sandbox.sandbox_id).commands.run("cat file").stdout)
    if IS_CONTROL or "--buffered" in sys.argv:
        check_equal(result, "work\n", "the file after the eager restore")
    else:
        check_that(result != "work\n", "the eager restore is refused", result)
        check_that("volatile overlayfs" in host.log_path.read_text(), "the host logs the reason")
        host.stop_process()
        host.set_flag("--qemu-restore", "lazy")
        host.start_process()
        assert host.wait_until_ready(), "the host is not ready with lazy restores"
        check_equal(sandbox.commands.run("cat file").stdout, "work\n", "the file after the lazy restore")
    return describe_session(cluster, sandbox.sandbox_id)


run_case(check_refusal, 240)
