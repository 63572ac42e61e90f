#!/usr/bin/env python3
"""A migration's source is still saved while it reads back its snapshot (sandboxes.md#live-migration).

Steps: save 32 MiB on a host whose cache is too small to pin them. Limit the store's downloads to 8 MB/s; uploads are
not limited. With a `max_unsaved_age` of 4 s, a client writes a counter, and up to 10 MiB a second to the disk.
Call `migrate`. Kill the host after STALL_SECONDS without a save, or after 130 s, and accept the rollback.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the session does not migrate.
"""

import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, STALL_SECONDS, MAX_SECONDS, DISK_MIB = 4, 6, 14, 130, 256


def write_blocks(cluster, session, stop_event):
    index = 32
    while not stop_event.wait(0.1):
        cluster.call_guest(session, "PUT", f"disk?offset={index % DISK_MIB * MIB}", os.urandom(MIB))
        index += 1


def check_lost_writes():
    cluster = Cluster(2, host_flags="--cache-size 8MiB")
    host, stop_event = cluster.hosts["host-1"], threading.Event()
    fields = {"memory_bytes": MIB, "disk_bytes": DISK_MIB * MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    session = create_session_on_first_host(cluster, "s1", os.urandom(32 * MIB), **fields)
    cluster.checkpoint_session("s1")
    cluster.set_store_profile(download_bandwidth=8_000_000)
    writer = CounterWriter(cluster, session)
    start_task(write_blocks, cluster, session, stop_event)
    if not IS_CONTROL:
        start_task(cluster.send_command, "s1", "migrate", timeout=150)
    start_time = save_time = time.monotonic()
    saved_id = None
    while time.monotonic() < min(start_time + MAX_SECONDS, save_time + STALL_SECONDS):
        if (current_id := cluster.get_session("s1").get("saved_snapshot", {}).get("id")) != saved_id:
            saved_id, save_time = current_id, time.monotonic()
            previous_bytes = cluster.get_metrics(host)["sandplane_host_downloaded_bytes_total"]
        time.sleep(0.25)
    read_mib = (cluster.get_metrics(host)["sandplane_host_downloaded_bytes_total"] - previous_bytes) / MIB
    print(f"last save after {save_time - start_time:.0f} s; the source has read back {read_mib:.0f} MiB since")
    assert cluster.get_session("s1")["host"] == host.name, "the migration has ended"
    stop_event.set()
    writer.stop_writes()
    host.crash_host()
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
