#!/usr/bin/env python3
"""After `kill` has returned True, the command must end.

Steps: kill a command that runs a pipeline with `timeout`, which creates a process group of its own, and a terminal
whose shell has a background job.
Expected: within 10 s the command's `wait` ends, and `commands.list` no longer has it.

`--control` runs the pipeline without `timeout`, and the terminal's job in the foreground.
"""

import sys
import time
from concurrent.futures import wait
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import PtySize, Sandbox
from harness import QemuCluster, capture_result, check_that, run_case, start_task, wait_until

IS_CONTROL = "--control" in sys.argv
WORKER = "sh -c 'while :; do echo >> {name}.log; sleep 0.2; done'"


def start_pipeline(sandbox):
    prefix = "" if IS_CONTROL else "timeout 600 "
    return sandbox.commands.run(f"{prefix}{WORKER.format(name='pipeline')} | cat", background=True, timeout=0)


def start_terminal(sandbox):
    handle, suffix = sandbox.pty.create(PtySize(rows=24, cols=80), timeout=0), "" if IS_CONTROL else " &"
    sandbox.pty.send_stdin(handle.pid, f"{WORKER.format(name='terminal')}{suffix}\n".encode())
    return handle


def check_killed_commands():
    QemuCluster(1)
    sandbox = Sandbox.create()
    for name, start_command in (("pipeline", start_pipeline), ("terminal", start_terminal)):
        handle = start_command(sandbox)
        reader = start_task(handle.wait)
        assert wait_until(lambda: sandbox.files.exists(f"{name}.log"), 30), f"the {name} did not start in 30 s"
        if capture_result(handle.kill) is not True:
            continue
        check_that(wait([reader], 10).done, f"{name}: wait ends within 10 s of kill")
        is_listed = handle.pid in {process.pid for process in sandbox.commands.list()}
        check_that(not is_listed, f"{name}: the command is no longer listed", f"a second kill gives {handle.kill()}")
        size = sandbox.files.get_info(f"{name}.log").size
        time.sleep(2)
        print(f"{name}: {sandbox.files.get_info(f'{name}.log').size - size} more writes in 2 s")


run_case(check_killed_commands)
