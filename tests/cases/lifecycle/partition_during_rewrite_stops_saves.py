#!/usr/bin/env python3
"""A host that is cut off from the coordinators during a rewrite keeps saving (storage.md#unreported-snapshots).

Steps: write a counter to a session that has a template of 16 MiB and a `max_unsaved_age` of 4 s. Limit the store to
10 MB/s, and report damage to the template, which is intact. After 0.5 s cut the host off from the coordinators
for 20 s. Kill the host, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control no damage is reported.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import build_random_template
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, PARTITION_SECONDS = 4, 6, 20


def check_lost_writes():
    cluster = Cluster(2, proxy_nodes=True)
    host = cluster.hosts["host-1"]
    build_random_template(cluster, "base", 16 * MIB)
    session = create_session_on_first_host(cluster, "s1", template="base", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    cluster.checkpoint_session("s1")
    writer = CounterWriter(cluster, session)
    cluster.set_store_profile(upload_bandwidth="10MB", download_bandwidth="10MB")
    if not IS_CONTROL:
        response = cluster.call_api("POST", "templates/base/report-damage")
        assert response.status == 204, f"report-damage: {response}"
    time.sleep(0.5)
    for proxy in host.proxies:
        proxy.is_blocked = proxy.source is not None
    time.sleep(PARTITION_SECONDS)
    writer.stop_writes()
    host.crash_host()
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
