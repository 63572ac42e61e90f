#!/usr/bin/env python3
"""A host that is cut off for less than its lease keeps serving (concepts.md#availability; architecture.md, R9).

Steps: with default timeouts, write 48 MiB to a session and migrate it over a slow link. During the pre-copy, cut both
hosts off from the coordinators for 60 s, as in a heartbeat partition. The hosts reach each other, clients reach them,
and the coordinators keep their quorum. A client writes through its binding all the time.
Expected: the writes pause for at most MAX_PAUSE_SECONDS, which covers the grace period and the last round's timeout.
With --control the same partition has no migration.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host

PARTITION_SECONDS, MAX_PAUSE_SECONDS = 60, 15


def check_service():
    cluster = Cluster(2, proxy_nodes=True)
    source = cluster.hosts["host-1"]
    session = create_session_on_first_host(cluster, "s1", os.urandom(48 * MIB), memory_bytes=MIB, disk_bytes=64 * MIB)
    # Each read of 1 MiB by the destination waits this long, and four are open at a time.
    next(proxy for proxy in source.proxies if proxy.source is None).request_delay = 1.2
    writer = CounterWriter(cluster, session)
    if not IS_CONTROL:
        start_task(cluster.send_command, "s1", "migrate", timeout=120)
    time.sleep(2)
    links = [proxy for host in cluster.hosts.values() for proxy in host.proxies if proxy.source is host]
    for proxy in links:
        proxy.is_blocked = True
    start_time = time.monotonic()
    time.sleep(PARTITION_SECONDS)
    session = cluster.get_session("s1")
    print(f"at the partition's end the session is {session['state']} on {session['host']}, at epoch {session['epoch']}")
    for proxy in links:
        proxy.is_blocked = False
    time.sleep(5)
    writer.stop_writes()
    print(cluster.run_cli("session", "history", "s1").stdout)
    times = [*sorted(writer.acknowledgement_times.values()), time.monotonic()]
    pause_seconds, pause_start = max((end - start, start) for start, end in zip(times, times[1:], strict=False))
    figure = f"the longest pause was {pause_seconds:.0f} s, from {pause_start - start_time:.0f} s into the partition"
    check_that(pause_seconds <= MAX_PAUSE_SECONDS, "the VM keeps serving", figure)
    return figure


run_case(check_service)
