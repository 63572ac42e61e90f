#!/usr/bin/env python3
"""A VM that returns during the rewrite of its eviction is saved within its `max_unsaved_age` (storage.md#rewrites).

Steps: a session has a template of 96 MiB and a `max_unsaved_age` of 8 s. Limit the store to 3 MB/s in each direction,
and report damage to the template, whose objects are intact. Evict the session, and resume it 3 s later. Write a counter
for 30 s, kill the host, and accept the rollback.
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

MAX_UNSAVED_AGE, MARGIN_SECONDS, WRITE_SECONDS = 8, 4, 30


def check_lost_writes():
    cluster = Cluster(2)
    build_random_template(cluster, "base", 96 * MIB)
    create_session_on_first_host(cluster, "s1", b"data", template="base", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    cluster.checkpoint_session("s1")
    cluster.set_store_profile(upload_bandwidth="3MB", download_bandwidth="3MB")
    if not IS_CONTROL:
        response = cluster.call_api("POST", "templates/base/report-damage")
        assert response.status == 204, f"report-damage: {response}"
    time.sleep(1)
    cluster.send_command("s1", "evict")
    time.sleep(3)
    session = cluster.resume_session("s1")
    writer = CounterWriter(cluster, session)
    time.sleep(WRITE_SECONDS)
    writer.stop_writes()
    cluster.hosts[session["host"]].crash_host()
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", session["host"]))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes, 240)
