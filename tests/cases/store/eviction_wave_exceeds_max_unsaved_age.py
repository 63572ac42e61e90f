#!/usr/bin/env python3
"""Each write of a sandbox in use is saved within its `max_unsaved_age` (storage.md#maximum-unsaved-age).

The manual's exception is an upload that takes over half of that age. This one has a single page.
Steps: with default flags and a store that accepts 8 MB/s, checkpoint a session, and write a counter to it five times a
second. Let 16 other sessions of its host, with 40 MiB each, reach their idle timeout. After 70 s kill the host, and
accept the rollback.
Expected: the lost writes span at most the default `max_unsaved_age` of 30 s and MARGIN_SECONDS.
With --control the other sessions keep their idle timeout of 5 minutes, so background checkpoints save the same bytes.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.store_support import IS_CONTROL, SMALL_SIZES, CounterWriter, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS = 30, 3
WAVE_COUNT, WAVE_BYTES, WAVE_SECONDS = 16, 40 * MIB, 70


def check_lost_writes():
    cluster = Cluster(2)
    host, wave_ids = cluster.hosts["host-1"], [f"wave-{index}" for index in range(WAVE_COUNT)]
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", **SMALL_SIZES)
        others = [cluster.create_session(name, memory_bytes=MIB, disk_bytes=WAVE_BYTES) for name in wave_ids]
    cluster.set_store_profile(upload_bandwidth=8_000_000)
    for other in others:
        cluster.write_disk(other, os.urandom(WAVE_BYTES))
    cluster.checkpoint_session("s1")
    writer = CounterWriter(cluster, session)
    for name in [] if IS_CONTROL else wave_ids:
        assert cluster.send_command(name, "idle-timeout", {"seconds": 1}).status == 200, f"idle-timeout of {name}"
    time.sleep(WAVE_SECONDS)
    idle_count = sum(cluster.get_session(name)["state"] == "idle" for name in wave_ids)
    writer.stop_writes()
    host.crash_host()
    cluster.set_store_profile()
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes; {idle_count} of {WAVE_COUNT} others were evicted"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
