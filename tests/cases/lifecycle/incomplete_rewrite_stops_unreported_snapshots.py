#!/usr/bin/env python3
"""A host that reaches the store saves within `max_unsaved_age` without the coordinators, also after damage.

Steps: damage the last page of a template of 48 MiB, before any host has loaded it. A client writes a counter to a
session of that template whose `max_unsaved_age` is 4 s. Report the damage, and wait for a rewrite that is `incomplete`.
Cut the host off from the coordinators for 25 s, and kill it. Repair the page, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the host is not cut off.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import PAGE_BYTES, build_random_template, find_pack, invert_bytes
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, PARTITION_SECONDS = 4, 6, 25


def check_lost_writes():
    cluster = Cluster(2, proxy_nodes=True)
    host = cluster.hosts["host-1"]
    data = build_random_template(cluster, "base", 48 * MIB)
    pack_path, page_offset = find_pack(cluster, "templates", data[-PAGE_BYTES:])
    invert_bytes(pack_path, page_offset)
    session = create_session_on_first_host(cluster, "s1", template="base", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    writer = CounterWriter(cluster, session)
    cluster.checkpoint_session("s1")
    response = cluster.call_api("POST", "templates/base/report-damage")
    assert response.status == 204, f"report-damage: {response}"
    is_rewritten = wait_until(
        lambda: cluster.get_session("s1")["saved_snapshot"]["integrity"] == "incomplete", 60, 0.02
    )
    assert is_rewritten, f"no incomplete snapshot after 60 s: {cluster.get_session('s1')}"
    for proxy in host.proxies:
        proxy.is_blocked = proxy.source is not None and not IS_CONTROL
    time.sleep(PARTITION_SECONDS)
    writer.stop_writes()
    host.crash_host()
    invert_bytes(pack_path, page_offset)
    print(cluster.verify_fleet().stdout, cluster.get_session("s1"))
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes, 240)
