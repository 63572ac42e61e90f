#!/usr/bin/env python3
"""A request of at most 64 KiB that races with a pause must succeed, also beside other requests.

Steps: four threads write files of a few bytes in a loop, while `pause` is called five times. Each pause may fail.
Expected: no write fails, as with one thread. --control uses one thread.
"""

import itertools
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, capture_result, check_equal, run_case, start_task

THREAD_COUNT, PAUSE_COUNT = 1 if "--control" in sys.argv else 4, 5


def check_writes():
    _cluster, sandbox = QemuCluster(1), Sandbox.create()
    stop_event, errors = threading.Event(), {}

    def write_files(thread_index):
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            path = f"file-{thread_index}-{index}"
            if isinstance(result := capture_result(sandbox.files.write, path, "data"), Exception):
                errors[path] = result

    tasks = [start_task(write_files, index) for index in range(THREAD_COUNT)]
    for _ in range(PAUSE_COUNT):
        time.sleep(2)
        capture_result(sandbox.pause)
    stop_event.set()
    assert not any(task.result() for task in tasks), "a thread has failed"
    check_equal([str(error) for error in errors.values()], [], "the errors of the writes")
    applied_count = sum(map(sandbox.files.exists, errors))
    return f"{len(errors)} writes failed in {PAUSE_COUNT} pauses, and {applied_count} were applied"


run_case(check_writes)
