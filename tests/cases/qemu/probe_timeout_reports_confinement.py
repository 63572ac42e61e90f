#!/usr/bin/env python3
"""A timeout of a host's QEMU probe must not be reported as a failure of the confinement.

Steps: start a host, and stop one QEMU of its probe with SIGSTOP, so that the probe exceeds its timeout of 60 s.
Expected: the host starts, or its error does not say "cannot confine". With --control no process is stopped.
"""

import contextlib
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, read_arguments, run_case, send_signal, wait_until
from harness.qemu import QEMU_ARGUMENTS


def find_qemu(host):
    # On a busy machine, a scan of /proc takes longer than the probe.
    with contextlib.suppress(OSError):
        paths = Path(f"/proc/{host.process.pid}/task").glob("*/children")
        pids = [int(pid) for path in paths for pid in path.read_text().split()]
        return next((pid for pid in pids if "-accel" in read_arguments(pid)), None)


def check_probe_error():
    host = Cluster(1).hosts["host-1"]
    host.stop_process()
    host.start_process("--driver", "qemu", *QEMU_ARGUMENTS)
    if "--control" not in sys.argv:
        pid = wait_until(lambda: find_qemu(host), 20, 0.001)
        assert pid, "the probe ended before its QEMU was found"
        send_signal(pid, signal.SIGSTOP)
    is_ready = host.wait_until_ready(130)
    assert is_ready or not host.is_running(), "the host neither started nor exited in 130 s"
    last_line = host.log_path.read_text().splitlines()[-1]
    check_that(is_ready or "cannot confine" not in last_line, "no error names the confinement", last_line)


run_case(check_probe_error)
