#!/usr/bin/env python3
"""Guests and templates that a release saved with QEMU 7.2 must run commands after both are upgraded.

Needs RELEASED_PROGRAM, the binary of any release, and `templates/unpack-qemu $SANDPLANE_GUEST/qemu-7.2 bookworm`.
RELEASED_GUEST names the guest inputs of that release, and defaults to the present ones.
Steps: with that binary and QEMU 7.2, leave one guest running and one paused. Start the present binary with QEMU 7.2 on
one host, and then with the present QEMU on all. Roll the fleet, and create a guest from the former template.
Expected: the first start fails and names the version. Each guest has its files and its background process.
With --eager the hosts restore eagerly.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.qemu
from e2b import Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, send_request, wait_until
from harness.operator_support import install_binary
from harness.runner import BINARY, GUEST_DIRECTORY
from harness.upgrade_support import roll_fleet

FORMER_QEMU = GUEST_DIRECTORY / "qemu-7.2/qemu-system-x86_64"
WRITE_COMMAND = (
    "head -c 2M /dev/urandom | tee /dev/shm/data > data; sync; setsid sleep 9999 &>/dev/null & echo $! > pid"
)
READ_COMMAND = "dd if=data bs=1M iflag=direct | cat - /dev/shm/data | md5sum; kill -0 $(cat pid)"


def create_guest() -> tuple[Sandbox, str]:
    sandbox = Sandbox.create("base", timeout=3600, request_timeout=120)
    return sandbox, sandbox.commands.run(f"{WRITE_COMMAND}; {READ_COMMAND}").stdout


def check_guests(guests: dict[str, tuple[Sandbox, str]], stage: str) -> None:
    for name, (sandbox, expected_output) in guests.items():
        check_equal(get_stdout(sandbox, READ_COMMAND, request_timeout=120), expected_output, f"{stage}: {name}")


def check_upgrade() -> None:
    install_binary(os.environ["RELEASED_PROGRAM"])
    harness.qemu.GUEST_DIRECTORY = Path(os.environ.get("RELEASED_GUEST", GUEST_DIRECTORY))
    harness.qemu.QEMU_ARGUMENTS = ("--qemu-program", FORMER_QEMU)
    QemuCluster.driver_arguments = ("--driver", "qemu", *harness.qemu.QEMU_ARGUMENTS)
    cluster = QemuCluster(2, memory="256MiB", host_flags="--qemu-restore eager" if "--eager" in sys.argv else "")
    guests = {name: create_guest() for name in ("running", "paused")}
    guests["paused"][0].pause(request_timeout=120)

    nodes = [*cluster.nodes[1:], cluster.adapter]
    for node in reversed(nodes):
        node.stop_process(signal.SIGTERM)
    install_binary(BINARY)
    host = cluster.hosts["host-1"]
    host.start_process()
    check_that(host.process.wait(60) != 0, "the host refuses QEMU 7.2")
    check_that("needs 10.0 or later" in host.log_path.read_text(), "the host names the required version")
    for host in cluster.hosts.values():
        host.set_flag("--qemu-program", harness.qemu.QEMU_PROGRAM)
    for node in nodes:
        node.start_process()
    assert all(node.wait_until_ready(60) for node in cluster.nodes[1:]), "a node is not ready after the upgrade"
    assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    check_guests(guests, "after the upgrade")
    guests["new"] = create_guest()
    roll_fleet(cluster)
    check_guests(guests, "after the roll")


run_case(check_upgrade, 600)
