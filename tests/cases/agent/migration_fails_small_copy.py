#!/usr/bin/env python3
"""`session cp` of a small file must succeed during a migration, which holds and then refuses its request.

Steps: three threads copy a file of 100 bytes to the guest in a loop, while the session migrates eight times.
Expected: every copy exits with 0. --control does not migrate.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import QemuCluster, check_equal, run_case, start_task


def check_copies():
    cluster, stop_event, results = QemuCluster(2), threading.Event(), []
    cluster.create_session("s1", template="base")
    source_path = cluster.directory / "source"
    source_path.write_bytes(bytes(100))

    def repeat_copy(index):
        while not stop_event.is_set():
            results.append(cluster.run_cli("session", "cp", source_path, f"s1:file-{index}"))

    tasks = [start_task(repeat_copy, index) for index in range(3)]
    for _ in range(8):
        time.sleep(1)
        if "--control" not in sys.argv:
            response = cluster.send_command("s1", "migrate")
            assert response.status == 200, response
    stop_event.set()
    assert not any(task.result() for task in tasks), "a thread has failed"
    failures = [(result.returncode, result.stderr) for result in results if result.returncode]
    check_equal(failures, [], "the failed copies")
    return f"{len(failures)} of {len(results)} copies failed"


run_case(check_copies, 300)
