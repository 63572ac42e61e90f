#!/usr/bin/env python3
"""A pause must finish although QEMU's main thread is briefly descheduled (sandboxes.md).

Steps: strace delays each return of `ppoll` in QEMU's main thread by 30 ms, as a busy host's scheduler can. Pause the
sandbox, and end the delays after 5 s.
Expected: `pause` returns within 40 s, and the sandbox then has its file. With --control strace delays nothing.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case
from harness.checks_support import IS_CONTROL
from harness.guests_support import describe_session, list_threads, read_wait_channel
from harness.qemu_support import find_vm_processes


def check_pause():
    cluster = QemuCluster(1)
    sandbox = Sandbox.create()
    sandbox.files.write("data", "acknowledged")
    _, qemu_pid = find_vm_processes(cluster, sandbox.sandbox_id)
    trace_path = cluster.directory / "qemu.trace"
    argv = ["timeout", "5", "strace", "-q", "-o", trace_path, "-p", str(qemu_pid), "-e", "trace=ppoll,sendmsg,clone3"]
    tracer = subprocess.Popen(argv + ([] if IS_CONTROL else ["-e", "inject=ppoll:delay_exit=30000"]))
    time.sleep(1)
    assert tracer.poll() is None, f"strace cannot attach to process {qemu_pid}"
    is_paused = check_equal(capture_result(sandbox.pause, request_timeout=40), True, "result of pause")
    tracer.wait()
    if not is_paused:
        print("wait channels of QEMU:", [read_wait_channel(qemu_pid, it) for it in list_threads(qemu_pid)])
        print(*(line[:110] for line in trace_path.read_text().splitlines()[-8:]), sep="\n")
    check_equal(capture_result(sandbox.files.read, "data", request_timeout=20), "acknowledged", "the file")
    return describe_session(cluster, sandbox.sandbox_id)


run_case(check_pause, 300)
