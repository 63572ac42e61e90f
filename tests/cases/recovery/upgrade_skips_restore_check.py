#!/usr/bin/env python3
"""The first agent after an upgrade must not replace a starting VM before the store is checked.

Needs RELEASED_PROGRAM, the binary of 9804ebf.
Steps: with the released binary, evict s1 with `old`, and copy the replicas' directories while s1 is `resuming`. Write
`new` and checkpoint. Kill the agent. Put the copies back on all replicas, and start them and the agent with the present
binary while the store fails for 30 s (with --slow: while each GET takes 3 s).
Expected: a read of s1 fails, or returns `new`. The store has the checkpoint of that VM.
With --control the store has no fault.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import harness.cluster
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import copy_directories, roll_back_directories
from harness.runner import BINARY


def check_registration():
    harness.cluster.BINARY = Path(os.environ["RELEASED_PROGRAM"])
    cluster = Cluster(1, host_flags=NO_CHECKPOINT_FLAGS)
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("s1", b"old", memory_bytes=16 << 20, disk_bytes=16 << 20)
    assert wait_until(lambda: not cluster.get_host("host-1")["vm_count"], 10), "the evicted VM still exists"
    host.process.send_signal(signal.SIGSTOP)
    start = start_task(cluster.call_api, "POST", "sessions/s1/resume", {})
    assert cluster.wait_for_state("s1", ["resuming"], 3), f"s1 is not resuming: {cluster.get_session('s1')}"
    copy_directories(cluster)
    host.process.send_signal(signal.SIGCONT)
    cluster.write_disk(start.result().json, b"new")
    cluster.checkpoint_session("s1")
    host.stop_process()

    harness.cluster.BINARY = BINARY
    if "--slow" in sys.argv:
        cluster.set_store_profile(get_latency="3s")
    elif "--control" not in sys.argv:
        cluster.set_store_profile(error_probability=1.0)
    roll_back_directories(cluster)
    host.start_process()
    time.sleep(12 if "--slow" in sys.argv else 30)
    cluster.set_store_profile()
    time.sleep(8)
    response = cluster.read_disk("s1", 3, timeout=15)
    check_that(response.status != 200 or response.body == b"new", "s1 has the checkpointed write", response.body)
    is_log_lost = cluster.get_metrics(cluster.coordinators[0]).get("sandplane_log_is_lost")
    return f"read: {response}; log_is_lost={is_log_lost}"


run_case(check_registration)
