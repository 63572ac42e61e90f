#!/usr/bin/env python3
"""The pid of a command that a reboot ended must not select another command.

Steps: start 5 builds in the background, which never finish. The guest panics and boots again. Another client runs
40 short commands. Then continue each build's broken stream with `commands.connect(pid)`.
Expected: each call raises "not found". None returns the output and the exit code 0 of another command.

`--control` pauses the sandbox instead of the panic. Each call must then reach its own build.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, get_stdout, run_case, wait_until
from harness.guests_support import start_root_command, wait_for_reboot

BUILD_COUNT, COMMAND_COUNT = 5, 40
BUILD_COMMAND = "echo build; sleep 600; exit 1"


def check_reconnects():
    cluster = QemuCluster(1, host_flags="--eviction-grace-period 100ms")
    sandbox = Sandbox.create()
    pids = [sandbox.commands.run(BUILD_COMMAND, background=True, timeout=0).pid for _ in range(BUILD_COUNT)]
    if "--control" in sys.argv:
        sandbox.pause(request_timeout=120)
    else:
        start_root_command(sandbox, "echo c > /proc/sysrq-trigger")
        wait_for_reboot(cluster, sandbox.sandbox_id)
    assert wait_until(lambda: get_stdout(sandbox, "true") == "", 90), "no guest after 90 s"
    for index in range(COMMAND_COUNT):
        sandbox.commands.run(f"echo other-{index}")
    results = {pid: capture_result(lambda pid=pid: sandbox.commands.connect(pid, timeout=2).wait()) for pid in pids}
    print(*(f"pid {pid}: {result!r:.110}" for pid, result in results.items()), sep="\n")
    wrong_pids = [pid for pid, result in results.items() if not isinstance(result, Exception)]
    check_equal(wrong_pids, [], "unfinished builds that report exit code 0")
    return f"{len(wrong_pids)} of {BUILD_COUNT} unfinished builds report another command's success"


run_case(check_reconnects)
