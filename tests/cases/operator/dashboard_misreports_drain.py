#!/usr/bin/env python3
"""The data that the dashboard shows must describe a resume that waited for a slow drain.

Steps: write 24 MiB to a session, limit uploads to 1.5 MB/s, drain its host, and resume it. Poll the upload's progress,
in whole MiB, until the host is drained.
Expected: the longest resume of /v1/overview is at least half of the client's time; the history has no `evict`, which no
client sent; and the upload's progress never stands still for more than half of its time.
--control sets no limit, and resumes once the host is drained.
"""

import os
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task

IS_CONTROL = "--control" in sys.argv


def check_drain_figures():
    cluster = Cluster(2, host_flags="--precopy-rounds 0")
    session = cluster.create_session("s", memory_bytes=4 * MIB, disk_bytes=32 * MIB)
    if IS_CONTROL:
        cluster.write_disk(session, os.urandom(24 * MIB))
        cluster.set_draining(session["host"], True)
    else:
        cluster.start_slow_drain(session["host"], ["s"], os.urandom(24 * MIB), "1500kB")
    assert not IS_CONTROL or cluster.wait_for_state("s", ["idle"]), "the drain did not end"
    resume_task, progress_samples = start_task(cluster.send_command, "s", "resume", {}, timeout=60), []
    deadline = time.monotonic() + 90
    while not resume_task.done() or cluster.get_host(session["host"])["state"] != "drained":
        assert time.monotonic() < deadline, "the drain did not end"
        progress_samples += [upload["done_bytes"] for upload in cluster.call_api("GET", "uploads").json["uploads"]]
        time.sleep(0.5)
    response = resume_task.result()
    assert response.status == 200, f"resume: {response}"
    assert IS_CONTROL or response.elapsed > 5, f"the resume did not wait for the drain: {response}"
    max_seconds = cluster.call_api("GET", "overview").json["resumes"]["max_seconds"]
    causes = [event["cause"] for event in cluster.call_api("GET", "sessions/s/history").json["events"]]
    stalled_seconds = max(Counter(sample // MIB for sample in progress_samples).values(), default=0) / 2
    check_that(max_seconds > response.elapsed / 2 - 1, "the longest resume includes the wait", max_seconds)
    check_that("evict" not in causes, "the history has no evict", causes)
    check_that(stalled_seconds <= len(progress_samples) / 4, "the progress advances", progress_samples)
    return (
        f"a resume of {response.elapsed:.1f} s is shown as {max_seconds:.2f} s, with {causes.count('evict')} evict "
        f"rows; the progress stood still for {stalled_seconds} s"
    )


run_case(check_drain_figures, host_options=["evict_on_drain"])
