#!/usr/bin/env python3
"""A drain must end although the session's client keeps taking checkpoints.

Steps: write 32 MiB and checkpoint. Limit the store's download bandwidth to 4 MB/s, at which the read-back needs 9 s.
Drain the host. Meanwhile a client writes 3 bytes and requests a checkpoint once a second. Wait 90 s.
Expected: the host is drained (architecture.md: a drain always ends; concepts.md: 30 s + pending_bytes / bandwidth).
With --control the client writes but requests no checkpoint. --evict sends `evict` instead of the drain.
With --pins the drain migrates the VM, and ends after the scrub.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import HAS_PINS, IS_CONTROL, READ_BACK_FLAGS, describe_session


def check_drain():
    def has_ended() -> bool:
        return cluster.is_host_drained(session["host"]) if HAS_PINS else cluster.get_session("s1")["state"] == "idle"

    cluster = Cluster(2, host_flags=READ_BACK_FLAGS)
    session = cluster.create_session("s1", os.urandom(32 * MIB))
    cluster.checkpoint_session("s1")
    cluster.set_store_profile(download_bandwidth="4MB")
    start_time, checkpoint_count = time.monotonic(), 0
    if "--evict" in sys.argv:
        cluster.send_command("s1", "evict")
    else:
        cluster.set_draining(session["host"], True)
    while time.monotonic() < start_time + 90 and not has_ended():
        cluster.call_guest(session, "PUT", "disk?offset=0", os.urandom(3), timeout=2)
        if not IS_CONTROL:
            checkpoint_count += cluster.send_command("s1", "checkpoint").status == 200
        time.sleep(1)
    figure = f"after {time.monotonic() - start_time:.0f} s and {checkpoint_count} checkpoints: "
    figure += describe_session(cluster, "s1")
    if not check_that(has_ended(), "the drain ends within 90 s"):
        stop_time = time.monotonic()
        is_idle = cluster.wait_for_state("s1", ["idle"], 30)
        print(f"{time.monotonic() - stop_time:.0f} s after the last checkpoint: is_idle={bool(is_idle)}")
    return figure


run_case(check_drain)
