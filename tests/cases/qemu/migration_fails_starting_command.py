#!/usr/bin/env python3
"""A command that starts while its sandbox migrates must run once, and return (sandboxes.md#live-migration).

Steps: two clients run short commands without a gap, while the sandbox migrates MIGRATION_COUNT times.
Expected: each command returns its output. With --control the sandbox does not migrate.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_equal, get_stdout, run_case, start_task

IS_CONTROL = "--control" in sys.argv
MIGRATION_COUNT = 60


def check_commands() -> str:
    cluster, stop_event, results = QemuCluster(2, memory="256MiB"), threading.Event(), []
    sandbox = Sandbox.create()

    def run_commands() -> None:
        while not stop_event.is_set():
            results.append(get_stdout(sandbox, "echo done"))

    tasks = [start_task(run_commands) for _ in range(2)]
    for _ in range(MIGRATION_COUNT):
        time.sleep(0.3)
        response = cluster.send_command(sandbox.sandbox_id, "checkpoint" if IS_CONTROL else "migrate", timeout=60)
        assert response.status == 200, response
    stop_event.set()
    check_equal([task.result() for task in tasks], [None, None], "errors of the clients")
    failures = [result for result in results if result != "done\n"]
    check_equal(failures, [], "failed commands")
    return f"{len(failures)} of {len(results)} commands failed"


run_case(check_commands, 600)
