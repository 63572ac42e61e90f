#!/usr/bin/env python3
"""A host that is cut off for less than its lease keeps serving (concepts.md#availability), also in a migration.

Steps: with default timeouts, write 16 MiB to a session and migrate it over a slow link. As soon as the source freezes
for the last round, cut both hosts off from the coordinators for 40 s. A client writes through its binding all the time.
Expected: the writes pause for at most MAX_PAUSE_SECONDS, which covers the grace period and the last round's timeout.
With --control there is no partition.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host

PARTITION_SECONDS, MAX_PAUSE_SECONDS = 40, 15


def check_service():
    cluster = Cluster(2, proxy_nodes=True)
    source = cluster.hosts["host-1"]
    session = create_session_on_first_host(cluster, "s1", os.urandom(16 * MIB), memory_bytes=MIB, disk_bytes=16 * MIB)
    # Each request of the destination waits this long, so the last round outlasts the detection of the freeze.
    next(proxy for proxy in source.proxies if proxy.source is None).request_delay = 1.5
    writer = CounterWriter(cluster, session)
    migration = start_task(cluster.send_command, "s1", "migrate", timeout=120)
    is_frozen = wait_until(lambda: cluster.call_guest(session, "GET", "status", timeout=0.8).status != 200, 60, 0.02)
    assert is_frozen and not migration.done(), f"the last round was missed: {cluster.get_session('s1')}"
    links = [proxy for host in cluster.hosts.values() for proxy in host.proxies if proxy.source is host]
    for proxy in links:
        proxy.is_blocked = not IS_CONTROL
    time.sleep(PARTITION_SECONDS)
    for proxy in links:
        proxy.is_blocked = False
    time.sleep(5)
    writer.stop_writes()
    print(cluster.run_cli("session", "history", "s1").stdout)
    times = [*sorted(writer.acknowledgement_times.values()), time.monotonic()]
    pause_seconds = max(end - start for start, end in zip(times, times[1:], strict=False))
    figure = f"the longest pause was {pause_seconds:.0f} s"
    check_that(pause_seconds <= MAX_PAUSE_SECONDS, "the VM keeps serving", figure)
    return figure


run_case(check_service)
