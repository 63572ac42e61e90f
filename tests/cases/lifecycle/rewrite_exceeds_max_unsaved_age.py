#!/usr/bin/env python3
"""A VM is saved within its `max_unsaved_age` while it rewrites its snapshot (storage.md#rewrites).

Steps: write a counter to the memory of a session that has a template of 96 MiB and a `max_unsaved_age` of 8 s. Limit
the store to 3 MB/s in each direction, and report damage to the template, as `fleet verify` does. The store is intact.
After 24 s kill the host, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS, and the disk has the template's contents.
With --finish the host is killed only once the snapshot is `intact`, and the template's packs are removed then.
With --control no damage is reported.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import build_random_template
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, REWRITE_SECONDS, TEMPLATE_BYTES = 8, 4, 24, 96 * MIB


def check_lost_writes():
    cluster = Cluster(2)
    data = build_random_template(cluster, "base", TEMPLATE_BYTES)
    session = create_session_on_first_host(cluster, "busy", template="base", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    cluster.checkpoint_session("busy")
    writer = CounterWriter(cluster, session)
    cluster.set_store_profile(upload_bandwidth="3MB", download_bandwidth="3MB")
    time.sleep(3)
    if not IS_CONTROL:
        response = cluster.call_api("POST", "templates/base/report-damage")
        assert response.status == 204, f"report-damage: {response}"
    report_time = time.monotonic()
    time.sleep(REWRITE_SECONDS)
    if "--finish" in sys.argv:
        is_intact = wait_until(lambda: cluster.get_session("busy")["saved_snapshot"]["integrity"] == "intact", 120)
        check_that(is_intact, "the rewrite ends")
        print(f"the snapshot is intact after {time.monotonic() - report_time:.0f} s")
    writer.stop_writes()
    cluster.hosts["host-1"].crash_host()
    cluster.set_store_profile()
    if "--finish" in sys.argv:
        packs = [path for path in cluster.list_objects("templates") if ".pack" in path.name]
        assert packs, "the store has no pack of the template"
        for path in packs:
            path.unlink()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "busy", "host-1"))
    for offset in range(0, TEMPLATE_BYTES, 32 * MIB):
        is_equal = cluster.read_disk("busy", 32 * MIB, offset).body == data[offset : offset + 32 * MIB]
        check_that(is_equal, f"the disk has the template's contents at offset {offset}")
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes, 300)
