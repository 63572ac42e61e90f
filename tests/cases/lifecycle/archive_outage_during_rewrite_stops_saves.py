#!/usr/bin/env python3
"""A host that reaches the store saves within `max_unsaved_age` during a rewrite, also while no replica can archive.

Steps: write a counter to a session that has a template of 48 MiB and a `max_unsaved_age` of 4 s. Limit uploads to
4 MB/s, and report damage to the template, which is intact. Once the first part is recorded, cut only the replicas off
from the store for 20 s. Kill the host, heal the link, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control no damage is reported.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import build_random_template, describe_session
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss
from harness.recovery_support import route_replicas_through_store_proxy

MAX_UNSAVED_AGE, MARGIN_SECONDS, OUTAGE_SECONDS = 4, 6, 20


def check_lost_writes():
    cluster = Cluster(2)
    store_proxy = route_replicas_through_store_proxy(cluster)
    build_random_template(cluster, "base", 48 * MIB)
    session = create_session_on_first_host(cluster, "s1", template="base", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    cluster.checkpoint_session("s1")
    writer = CounterWriter(cluster, session)
    cluster.set_store_profile(upload_bandwidth="4MB")
    if not IS_CONTROL:
        response = cluster.call_api("POST", "templates/base/report-damage")
        assert response.status == 204, f"report-damage: {response}"
        has_first_part = wait_until(lambda: "integrity=incomplete" in describe_session(cluster, "s1"), 30)
        assert has_first_part, f"no part of a rewrite after 30 s: {describe_session(cluster, 's1')}"
    store_proxy.is_blocked = True
    time.sleep(OUTAGE_SECONDS)
    writer.stop_writes()
    cluster.hosts["host-1"].crash_host()
    store_proxy.is_blocked = False
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", "host-1"))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
