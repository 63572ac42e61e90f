#!/usr/bin/env python3
"""QEMU must survive a stop that meets the guest's request to suspend, since each freeze of a VM is such a stop.

Steps: start the QEMU of SANDPLANE_GUEST alone, with firmware that requests S3 in a loop. A Linux guest suspends too
rarely to hit the window. Send the monitor commands of a freeze and a run, for at most 30 s.
Expected: QEMU keeps running.
With --control the firmware loops without that request.
"""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case
from harness.data_support import IS_CONTROL
from harness.qemu import QEMU_PROGRAM

FIRMWARE_BYTES = 1 << 16
# PCI configuration addresses of the ICH9's LPC bridge, and I/O ports.
PM_BASE_REGISTER, ACPI_CONTROL_REGISTER = 0x8000F840, 0x8000F844
PCI_ADDRESS_PORT, PCI_DATA_PORT, PM_BASE_PORT = 0xCF8, 0xCFC, 0x600
SLEEP_S3 = 0x2400


def encode_port_write(port, value, length=4):
    """Return the real-mode instructions `mov dx, port; mov ax, value; out dx, ax`, with eax if length is 4."""
    prefix = b"\x66" if length == 4 else b""
    return b"\xba" + port.to_bytes(2, "little") + prefix + b"\xb8" + value.to_bytes(length, "little") + prefix + b"\xef"


def create_firmware():
    code = b""
    for register, value in ((PM_BASE_REGISTER, PM_BASE_PORT | 1), (ACPI_CONTROL_REGISTER, 0x80)):
        code += encode_port_write(PCI_ADDRESS_PORT, register) + encode_port_write(PCI_DATA_PORT, value)
    code += encode_port_write(PM_BASE_PORT + 4, 0 if IS_CONTROL else SLEEP_S3, 2)
    jump_to_start = b"\xea\x00\x00\x00\xf0"
    return (code + jump_to_start).ljust(FIRMWARE_BYTES - 16, b"\0") + jump_to_start.ljust(16, b"\0")


def check_stops():
    firmware_path = Path(tempfile.mkdtemp()) / "firmware.bin"
    firmware_path.write_bytes(create_firmware())
    argv = [QEMU_PROGRAM, "-bios", firmware_path, "-machine", "q35", "-accel", "tcg", "-nodefaults", "-display", "none"]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    qemu = subprocess.Popen([*argv, "-qmp", "stdio"], bufsize=0, **pipes)

    def send_command(name):
        """Return whether QEMU has answered."""
        with contextlib.suppress(BrokenPipeError):
            qemu.stdin.write(json.dumps({"execute": name}).encode())
        return any(json.loads(line).keys() & {"return", "error"} for line in qemu.stdout)

    assert send_command("qmp_capabilities"), f"QEMU did not start: {qemu.stderr.read()}"
    stop_count, deadline = 0, time.monotonic() + 30
    while time.monotonic() < deadline and all(map(send_command, ("system_wakeup", "stop", "cont"))):
        stop_count += 1
    is_running = send_command("query-status")
    qemu.kill()
    check_that(is_running, "QEMU keeps running", qemu.stderr.read())
    return f"{stop_count} stops"


run_case(check_stops)
