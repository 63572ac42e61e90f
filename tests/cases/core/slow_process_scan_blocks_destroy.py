#!/usr/bin/env python3
"""An exited VM must be destroyed although the agent's scan of /proc takes longer than 10 s.

A scan takes that long on a machine with thousands of processes whose agent gets little CPU time; `chaos` then ends
with `vm_leaked`. Here strace delays each opening of /proc by the agent, and nothing else.

Steps: with scans of 11 s, kill a session's VM, delete the session and drain the host.
Expected: the host is `drained` within 70 s, which is the time of six scans.
--control delays each scan by 1 s. Needs `strace` in PATH, and permission to trace the agent. Tracing slows a scan
further, so on a machine with thousands of processes run this under `unshare --pid --fork --mount-proc`.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, send_signal, wait_until

SCAN_SECONDS = 1 if "--control" in sys.argv else 11


def check_destroy():
    cluster = Cluster(1)
    host, trace_path = cluster.hosts["host-1"], cluster.directory / "scans.trace"
    cluster.create_session("s1", b"data")
    (vm_pid,) = host.list_vms()
    argv = ["strace", "-f", "-qq", "-o", trace_path, "-p", str(host.process.pid), "-P", "/proc", "-e", "trace=openat"]
    subprocess.Popen([*argv, "-e", f"inject=openat:delay_exit={SCAN_SECONDS * 10**6}"])

    def is_traced():
        return "TracerPid:\t0\n" not in Path(f"/proc/{host.process.pid}/status").read_text()

    assert wait_until(is_traced, 10), "strace did not attach to the agent"
    time.sleep(1)
    send_signal(vm_pid, signal.SIGKILL)
    assert cluster.wait_for_state("s1", ["dead"], 30), "the exit of the VM was not reported"
    delete_status = cluster.call_api("DELETE", "sessions/s1").status
    cluster.set_draining(host.name, True)
    start_time = time.monotonic()
    check_that(wait_until(lambda: cluster.is_host_drained(host.name), 70), "the host is drained within 70 s")
    elapsed, scan_count = time.monotonic() - start_time, trace_path.read_text().count("DELAYED")
    file_count = len(list(host.data_directory.glob("vms/*/s1@*/disk")))
    state = cluster.get_host(host.name)["state"]
    return (
        f"{state} after {elapsed:.0f} s and {scan_count} scans; delete: {delete_status}; {file_count} disk files remain"
    )


run_case(check_destroy)
