#!/usr/bin/env python3
"""A migration's source is still saved while it reads back its snapshot (sandboxes.md#live-migration).

Steps: save 200 MiB on a host whose cache is too small to pin them. A client writes a counter, with a `max_unsaved_age`
of 8 s. Limit the store's downloads to 5 MB/s, and its uploads to 8 MB/s. Write 8 MiB and call `checkpoint`, and call
`migrate` while that upload runs. 27 s later, before the transfer starts, kill the host and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the `migrate` call follows the end of the checkpoint.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, SERVICE_SECONDS = 8, 4, 27


def check_lost_writes():
    cluster = Cluster(2, host_flags="--cache-size 32MiB")
    host = cluster.hosts["host-1"]
    fields = {"memory_bytes": 16 * MIB, "disk_bytes": 256 * MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    session = create_session_on_first_host(cluster, "s1", os.urandom(200 * MIB), **fields)
    cluster.checkpoint_session("s1")
    cluster.set_store_profile(download_bandwidth=5_000_000, upload_bandwidth=8_000_000)
    writer = CounterWriter(cluster, session)
    time.sleep(1)
    cluster.checkpoint_session("s1")
    cluster.write_disk(session, os.urandom(8 * MIB), 240 * MIB)
    checkpoint = start_task(cluster.send_command, "s1", "checkpoint", timeout=60)
    if IS_CONTROL:
        assert checkpoint.result().status == 200, f"checkpoint: {checkpoint.result()}"
    else:
        is_uploading = wait_until(lambda: cluster.get_metrics(host)["sandplane_host_uploads_in_flight"], 5, 0.02)
        assert is_uploading, "no upload has started"
    migration = start_task(cluster.send_command, "s1", "migrate", timeout=120)
    start_time, saved_id = time.monotonic(), None
    while time.monotonic() < start_time + SERVICE_SECONDS:
        if (current_id := cluster.get_session("s1").get("saved_snapshot", {}).get("id")) != saved_id:
            saved_id = current_id
            print(f"after {time.monotonic() - start_time:.0f} s the saved snapshot is {saved_id}")
        time.sleep(0.25)
    assert not migration.done(), f"the migration has ended: {migration.result()}"
    writer.stop_writes()
    host.crash_host()
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
