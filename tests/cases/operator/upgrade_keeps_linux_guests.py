#!/usr/bin/env python3
"""The changelog's upgrade must keep the files and processes of QEMU guests, their templates and the backups.

Needs RELEASED_PROGRAM, the binary of 9804ebf or 0dd6cdd. RELEASED_GUEST names the guest inputs of that release, and
defaults to the present ones.
Steps: with that binary, leave one guest each unsaved, resumed and paused. Follow steps 1 to 6 of the changelog, and
write a file in each guest after each stage. Then restore the backup of step 1.
Expected: each guest has all its files, on its disk and in its memory, and its background process.
With --eager the hosts restore eagerly. With --control the cluster runs the present binary from the start.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.qemu
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, send_request, wait_until
from harness.operator_support import IS_CONTROL, install_binary
from harness.qemu_support import build_debian_template
from harness.recovery_support import HostSupervisor, restore_backup, write_backup
from harness.runner import BINARY, GUEST_DIRECTORY
from harness.upgrade_support import check_fleet, replace_nodes, roll_fleet, stage_binary

WRITE_COMMAND = "for d in ~ /dev/shm; do head -c 500000 /dev/urandom >> $d/data; done"
READ_COMMAND = "cat ~/data /dev/shm/data | md5sum; cat /proc/$(cat ~/pid)/comm; echo $OWNER"


def create_guest(name, template, expected_outputs):
    sandbox = Sandbox.create(template, timeout=3600, envs={"OWNER": name}, metadata={"name": name}, request_timeout=120)
    sandbox.commands.run("setsid sleep 9999 >/dev/null 2>&1 & echo $! > ~/pid")
    expected_outputs[name] = sandbox, sandbox.commands.run(f"{WRITE_COMMAND}; {READ_COMMAND}").stdout
    return sandbox


def check_guests(expected_outputs, stage):
    for name, (sandbox, expected_output) in expected_outputs.items():
        if check_equal(get_stdout(sandbox, READ_COMMAND, request_timeout=120), expected_output, f"{stage}: {name}"):
            expected_outputs[name] = sandbox, sandbox.commands.run(f"{WRITE_COMMAND}; {READ_COMMAND}").stdout
        info = sandbox.get_info()
        expected_fields = ({"name": name}, "present" if name == "new-present" else "base")
        check_equal((info.metadata, info.template_id), expected_fields, f"{stage}: metadata and template of {name}")


def check_upgrade():
    install_binary(BINARY if IS_CONTROL else os.environ["RELEASED_PROGRAM"])
    harness.qemu.GUEST_DIRECTORY = Path(os.environ.get("RELEASED_GUEST", GUEST_DIRECTORY))
    host_flags = "--qemu-restore eager" if "--eager" in sys.argv else ""
    cluster = QemuCluster(2, memory="256MiB", coordinator_flags="--lease-duration 20s", host_flags=host_flags)
    expected_outputs = {}
    create_guest("unsaved", "base", expected_outputs)
    cluster.migrate_sandbox(create_guest("resumed", "base", expected_outputs))
    paused_sandbox = create_guest("paused", "base", expected_outputs)
    check_guests(expected_outputs, "before the upgrade")
    paused_sandbox.pause(request_timeout=120)

    released_backup_path = stage_binary(cluster)
    replace_nodes(cluster, [*cluster.nodes[1:], cluster.adapter], 25 if "--long-stop" in sys.argv else 0)
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    HostSupervisor(cluster)
    check_guests(expected_outputs, "step 3")
    for sandbox, _ in expected_outputs.values():
        cluster.checkpoint_session(sandbox.sandbox_id)
    check_guests(expected_outputs, "a checkpoint")
    roll_fleet(cluster)
    build_debian_template(cluster, "present", "256MiB")
    for template in ("base", "present"):
        create_guest(f"new-{template}", template, expected_outputs).pause(request_timeout=120)
    write_backup(cluster, "present.bin")
    check_guests(expected_outputs, "step 6")
    check_fleet(cluster, "step 6")

    restore_backup(cluster, released_backup_path)
    for name, (sandbox, _) in expected_outputs.items():
        check_equal(cluster.accept_rollback(sandbox.sandbox_id).status, 200, f"the rollback of {name}")
    check_guests(expected_outputs, "the restore")
    check_fleet(cluster, "the restore")


run_case(check_upgrade, 900)
