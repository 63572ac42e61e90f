#!/usr/bin/env python3
"""A session must keep answering while a drain uploads it slowly.

Steps: write 40 MiB, limit uploads to 1 MB/s, and drain the host. One second later a client returns and writes every
100 ms with the documented loop: resume, send to the binding, and resume again after an error. It repeats a write only
after a 4xx. It stops 2 s after the drain ends, or after 65 s. Then remove the limit and let the drain end.
Expected: no gap between answers exceeds 2 s, counting from the client's return, and no acknowledged write is lost.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, start_task, wait_until

DATA_BYTES, RECORD_BYTES = 40 * MIB, 16


def create_record(index):
    return b"record %9d" % index


def run_client(cluster, drain):
    """Return the indexes of the acknowledged writes, and the longest gap between answers in seconds."""
    answer_times, acknowledged_indexes, session, index = [time.monotonic()], [], None, 0
    deadline = time.monotonic() + 65
    while (remaining_seconds := deadline - time.monotonic()) > 0:
        if not session:
            response = cluster.send_command("s1", "resume", {}, timeout=remaining_seconds + 2)
            session = response.json if response.status == 200 else None
        if session:
            path = f"disk?offset={DATA_BYTES + index * RECORD_BYTES}"
            response = cluster.call_guest(session, "PUT", path, create_record(index), timeout=remaining_seconds + 2)
            if response.status == 200:
                answer_times.append(time.monotonic())
                acknowledged_indexes.append(index)
            else:
                session = None
            if not 400 <= response.status < 500:
                index += 1
        if drain.done():
            deadline = min(deadline, time.monotonic() + 2)
        time.sleep(float(response.headers.get("Retry-After", 0.1)))
    answer_times.append(time.monotonic())
    return acknowledged_indexes, max(
        later - earlier for earlier, later in zip(answer_times, answer_times[1:], strict=False)
    )


def check_return_during_drain():
    cluster, data = Cluster(2), os.urandom(DATA_BYTES)
    host_name = cluster.create_session("s1", data)["host"]
    cluster.set_store_profile(upload_bandwidth="1MB")
    cluster.set_draining(host_name, True)
    drain = start_task(wait_until, lambda: cluster.is_host_drained(host_name), 80, 0.5)
    time.sleep(1)
    indexes, gap_seconds = run_client(cluster, drain)
    cluster.set_store_profile()
    check_that(gap_seconds <= 2, "no gap between answers exceeds 2 s")
    check_that(drain.result() is True, "the drain ends")
    content = cluster.read_disk("s1", DATA_BYTES + MIB).body
    check_that(content.startswith(data), "the first 40 MiB are intact")
    lost_count = sum(
        not content.startswith(create_record(index), DATA_BYTES + index * RECORD_BYTES) for index in indexes
    )
    check_equal(lost_count, 0, "lost writes")
    return f"longest gap between answers: {gap_seconds:.1f} s; {lost_count} of {len(indexes)} writes lost"


run_case(check_return_during_drain, host_options=["evict_on_drain"])
