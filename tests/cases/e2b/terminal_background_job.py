#!/usr/bin/env python3
"""A background job must not keep a terminal's stream open after its shell ends.

Steps: end a terminal with `exit` and with `pty.kill`, without and with `sleep 600 &`. Set an idle timeout of 3 s.
Expected: wait() returns within 10 s, the shell is not listed, and the sandbox pauses within 20 s.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import PtySize, Sandbox
from harness import QemuCluster, check_equal, check_that, get_stdout, run_case, start_task, wait_until


def check_terminal_background_job():
    cluster = QemuCluster()
    sandbox = Sandbox.create()
    for job in (b"true", b"sleep 600 &"):
        for action in ("exit", "kill"):
            handle = sandbox.pty.create(PtySize(rows=24, cols=80), timeout=0)
            waiter = start_task(handle.wait)
            sandbox.pty.send_stdin(handle.pid, job + b"\ntouch ready-$$\n")
            assert wait_until(lambda: sandbox.files.exists(f"ready-{handle.pid}"), 30, 0.5), "the shell did not start"
            if action == "exit":
                sandbox.pty.send_stdin(handle.pid, b"exit\n")
            else:
                check_equal(sandbox.pty.kill(handle.pid), True, "result of pty.kill")
            check_that(wait_until(waiter.done, 10), f"job {job}: wait() returns within 10 s of {action}")
            is_listed = handle.pid in [process.pid for process in sandbox.commands.list()]
            state = get_stdout(sandbox, f"ps -o stat=,args= -p {handle.pid} || true")
            check_that(not is_listed, f"job {job}: shell is not listed after {action}", state.strip())
    sandbox.set_timeout(3)
    check_that(
        cluster.wait_for_state(sandbox.sandbox_id, ["idle"], 20), "pause within 20 s with an idle timeout of 3 s"
    )


run_case(check_terminal_background_job)
