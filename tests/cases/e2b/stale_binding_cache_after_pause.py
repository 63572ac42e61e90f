#!/usr/bin/env python3
"""A short quorum loss must not make the adapter treat a paused sandbox as running.

Steps: two sandboxes pause after their idle timeout of 5 s, and a third by `pause`. Stop two replicas with SIGSTOP for
4 s. Meanwhile call `is_running` on the first and the third, and write a file of 200 kB to the second.
Expected: `is_running` does not return True, and the write succeeds once the quorum is back.

`--control` restarts the adapter before the quorum loss, which empties its cache.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from e2b import Sandbox
from harness import QemuCluster, check_that, run_case, send_request, start_task, wait_until

IS_CONTROL = "--control" in sys.argv
OUTAGE_SECONDS = 4


def check_paused_sandboxes():
    cluster = QemuCluster(1)
    polled, written, paused = sandboxes = [Sandbox.create(timeout=timeout) for timeout in (5, 5, 300)]
    for sandbox in sandboxes:
        sandbox.commands.run("true")
    paused.pause()
    for sandbox in sandboxes:
        assert cluster.wait_for_state(sandbox.sandbox_id, ["idle"]), f"{sandbox.sandbox_id} is not idle after 60 s"
    if IS_CONTROL:
        cluster.adapter.stop_process()
        cluster.adapter.start_process()
        assert wait_until(lambda: send_request(cluster.adapter.port, "GET", "/").status, 20), "no adapter after 20 s"
    for node in cluster.coordinators[1:]:
        node.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    polls = {"its idle timeout": start_task(polled.is_running), "pause": start_task(paused.is_running)}
    write = start_task(written.files.write, "file", "x" * 200_000)
    time.sleep(OUTAGE_SECONDS)
    for node in cluster.coordinators[1:]:
        node.process.send_signal(signal.SIGCONT)
    for cause, poll in polls.items():
        check_that(poll.result(60) is not True, f"is_running after {cause}", repr(poll.result()))
    check_that(not isinstance(write.result(90), Exception), "write to a paused sandbox", repr(write.result()))


run_case(check_paused_sandboxes)
