#!/usr/bin/env python3
"""A request that waits for the upload from a draining host must return to its VM once the host is undrained.

Steps: drain a host until the last eviction of its session uploads 24 MiB at 600 kB/s. Send a guest read through
a coordinator, which waits for the upload. Undrain the host 2 s later.
Expected: the host is no longer draining, so the read is answered, or gets a retryable 503, within 5 s of the undrain.
With --control the read is sent after the undrain. With --outage the store fails every request instead.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task

IS_CONTROL = "--control" in sys.argv


def check_undrain():
    cluster = Cluster(2, host_flags="--precopy-rounds 0")
    session = cluster.create_session("s", memory_bytes=4 * MIB, disk_bytes=32 * MIB)
    cluster.start_slow_drain(session["host"], ["s"], os.urandom(24 * MIB), "600kB")
    if "--outage" in sys.argv:
        cluster.set_store_profile(error_probability=1.0)
    read_task = None if IS_CONTROL else start_task(cluster.read_disk, "s", 16, timeout=90)
    time.sleep(2)
    assert IS_CONTROL or not read_task.done(), "the read did not wait for the upload"
    cluster.set_draining(session["host"], False)
    undrain_time = time.monotonic()
    assert cluster.get_host(session["host"])["state"] == "ready", "the host is not ready after the undrain"
    response = read_task.result() if read_task else cluster.read_disk("s", 16, timeout=90)
    seconds = time.monotonic() - undrain_time
    check_that(seconds < 5 and response.status in (200, 503), "the read returns within 5 s of the undrain", response)
    return f"the read ended with status {response.status}, {seconds:.1f} s after the undrain"


run_case(check_undrain, host_options=["evict_on_drain"])
