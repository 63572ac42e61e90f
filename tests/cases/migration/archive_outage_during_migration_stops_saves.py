#!/usr/bin/env python3
"""A migrating VM is saved within `max_unsaved_age` while no replica can archive (storage.md#maximum-unsaved-age).

Steps: write a counter to a session whose `max_unsaved_age` is 4 s. Cut only the replicas off from the store. After 4 s
drain the session's host, which starts a migration that cannot reach its last round. After 20 s more kill the host,
heal the link, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the host is not drained.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss
from harness.recovery_support import route_replicas_through_store_proxy

MAX_UNSAVED_AGE, MARGIN_SECONDS, DRAIN_SECONDS = 4, 6, 20


def check_lost_writes():
    cluster = Cluster(2)
    store_proxy = route_replicas_through_store_proxy(cluster)
    fields = {"memory_bytes": MIB, "disk_bytes": MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    writer = CounterWriter(cluster, create_session_on_first_host(cluster, "s1", b"data", **fields))
    cluster.checkpoint_session("s1")
    store_proxy.is_blocked = True
    time.sleep(MAX_UNSAVED_AGE)
    if not IS_CONTROL:
        start_task(cluster.set_draining, "host-1", True)  # The drain takes effect, but its reply waits for the archive.
    time.sleep(DRAIN_SECONDS)
    writer.stop_writes()
    assert cluster.get_session("s1")["host"] == "host-1", f"s1 has left host-1: {cluster.get_session('s1')}"
    cluster.hosts["host-1"].crash_host()
    store_proxy.is_blocked = False
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", "host-1"))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
