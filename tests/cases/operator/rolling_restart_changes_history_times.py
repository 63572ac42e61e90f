#!/usr/bin/env python3
"""After a rolling restart of the replicas, a session's history must not give wrong times.

Steps: create and evict a session, and read its history. Wait 10 s. Restart one replica at a time, as the rolling
upgrade in docs/deploy.md does, and read the history again.
Expected: every row that has a time has its earlier one, within 2 s.
--control restarts only two replicas.
"""

import signal
import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case


def read_times(cluster):
    events = cluster.call_api("GET", "sessions/s1/history").json["events"]
    return {(it["cause"], it["state"]): datetime.fromisoformat(it["time"]) for it in events if it.get("time")}


def check_times():
    cluster = Cluster(1)
    cluster.create_idle_session("s1", b"data")
    expected_times = read_times(cluster)
    assert expected_times, "the history has no row with a time"
    time.sleep(10)
    for node in cluster.coordinators[: 2 if "--control" in sys.argv else 3]:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        assert node.wait_until_ready(), f"{node.name} is not ready after its restart"
        time.sleep(2)
    times = read_times(cluster)
    errors = [abs(times[key] - value).total_seconds() for key, value in expected_times.items() if key in times]
    check_that(max(errors, default=0) <= 2, "the rows keep their times; errors in seconds", errors)
    return (
        f"{len(times)} of {len(expected_times)} rows have a time; the largest error is {max(errors, default=0):.1f} s"
    )


run_case(check_times)
