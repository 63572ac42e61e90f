#!/usr/bin/env python3
"""After SIGUSR1 a host drains until its agent's next start (runbook.md#shutting-down-a-host), also if it has no VM.

Steps: send SIGUSR1 to the agent of an empty host, wait for its exit, read the host, and start the agent again. Repeat
that 30 times, because the exit races with the announcement.
Expected: the host has `is_shutdown_drain` after each exit. Otherwise it is `ready`, so drains migrate to it until it is
`suspect`, and `fleet status` then reports the error `hosts_silent`.
With --control the host has a VM at each shutdown.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.migration_support import IS_CONTROL

SHUTDOWN_COUNT = 30


def check_shutdowns():
    cluster = Cluster(1)
    host, unannounced_count = cluster.hosts["host-1"], 0
    cluster.create_idle_session("s1", b"saved", memory_bytes=MIB, disk_bytes=MIB)
    for _ in range(SHUTDOWN_COUNT):
        time.sleep(0.5)
        if IS_CONTROL:
            cluster.resume_session("s1")
        host.process.send_signal(signal.SIGUSR1)
        host.process.wait(60)
        unannounced_count += not wait_until(lambda: cluster.get_host(host.name)["is_shutdown_drain"], 2)
        host.start_process()
        assert host.wait_until_ready(), "host-1 is not ready after its restart"
    figure = f"{unannounced_count} of {SHUTDOWN_COUNT} shutdowns left the host without a drain"
    check_that(unannounced_count == 0, "each shutdown drains the host", figure)
    return figure


run_case(check_shutdowns)
