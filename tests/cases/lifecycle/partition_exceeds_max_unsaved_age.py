#!/usr/bin/env python3
"""A host that reaches the store saves its sandboxes within `max_unsaved_age`, also without the coordinators.

Steps: a client writes a counter to a session whose `max_unsaved_age` is 4 s. Cut its host off from the coordinators
for 25 s, which is within its lease. Kill the host, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the host is not cut off.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, PARTITION_SECONDS = 4, 6, 25


def check_lost_writes():
    cluster = Cluster(2, proxy_nodes=True)
    host = cluster.hosts["host-1"]
    fields = {"memory_bytes": MIB, "disk_bytes": MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    writer = CounterWriter(cluster, create_session_on_first_host(cluster, "s1", b"data", **fields))
    cluster.checkpoint_session("s1")
    for proxy in host.proxies:
        proxy.is_blocked = proxy.source is not None and not IS_CONTROL
    time.sleep(PARTITION_SECONDS)
    writer.stop_writes()
    host.crash_host()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
