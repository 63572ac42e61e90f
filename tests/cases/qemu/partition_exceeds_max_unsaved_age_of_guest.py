#!/usr/bin/env python3
"""A host that reaches the store saves a Linux guest within `max_unsaved_age`, also without the coordinators.

Steps: a client writes a counter to a file of a guest whose `max_unsaved_age` is 10 s. Cut its host off from the
coordinators for 45 s, heal that until a checkpoint is recorded, and cut it off again. Kill the host, and roll back.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the host is not cut off.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import check_that, run_case, wait_until
from harness.guest_network_support import IS_CONTROL, GuestCluster

MAX_UNSAVED_AGE, MARGIN_SECONDS, PARTITION_SECONDS = 10, 10, 45
COUNTER_PATH = "files?path=/tmp/counter"


def check_lost_writes():
    cluster = GuestCluster(proxy_nodes=True)
    session = cluster.create_guest("s1", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    host, write_times = cluster.hosts[session["host"]], []

    def set_partition(is_blocked):
        for proxy in host.proxies:
            proxy.is_blocked = is_blocked and proxy.source is not None and not IS_CONTROL

    def write_during_partition():
        set_partition(True)
        deadline = time.monotonic() + PARTITION_SECONDS
        while time.monotonic() < deadline:
            response = cluster.call_guest(session, "POST", COUNTER_PATH, b"%06d" % len(write_times))
            assert response.status < 300, f"write of the counter: {response}"
            write_times.append(time.monotonic())
            time.sleep(0.5)

    write_during_partition()
    set_partition(False)
    assert wait_until(lambda: cluster.send_command("s1", "checkpoint").status == 200, 60), "no checkpoint after 60 s"
    write_during_partition()
    host.crash_host()
    body = {"incarnation": cluster.get_host(host.name)["incarnation"]}
    assert wait_until(lambda: cluster.call_api("POST", f"hosts/{host.name}/confirm-lost", body).status == 200, 30, 0.5)
    response = cluster.accept_rollback("s1")
    assert response.status == 200, f"rollback: {response}"
    lost_seconds = write_times[-1] - write_times[int(cluster.call_guest(response.json, "GET", COUNTER_PATH).body)]
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
