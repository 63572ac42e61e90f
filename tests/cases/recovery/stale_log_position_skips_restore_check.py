#!/usr/bin/env python3
"""An agent whose stored log position precedes an activation must not replace that VM before the store is checked.

Steps: evict s1 with `old`, and copy the replicas' directories while s1 is `resuming`. Write `new` and checkpoint. Kill
the agent within 250 ms of the VM's start; its disk and its VM stay. Put the copies back on all replicas, and start them
and the agent while the store fails for 6 s (with --slow: while each GET takes 3 s).
Expected: a read of s1 fails, or returns `new`. The store has the hint and the checkpoint of that VM.
With --control the agent is killed 1 s later. With --healthy-store the store has no fault.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.qemu_support import NO_CHECKPOINT_FLAGS
from harness.recovery_support import copy_directories, roll_back_directories


def check_registration():
    cluster = Cluster(1, host_flags=NO_CHECKPOINT_FLAGS)
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("s1", b"old", memory_bytes=16 << 20, disk_bytes=16 << 20)
    assert wait_until(lambda: not cluster.get_host("host-1")["vm_count"], 10), "the evicted VM still exists"
    time.sleep(1)
    host.process.send_signal(signal.SIGSTOP)
    start = start_task(cluster.call_api, "POST", "sessions/s1/resume", {})
    assert cluster.wait_for_state("s1", ["resuming"], 3), f"s1 is not resuming: {cluster.get_session('s1')}"
    copy_directories(cluster)
    start_time = time.monotonic()
    host.process.send_signal(signal.SIGCONT)
    cluster.write_disk(start.result().json, b"new")
    cluster.checkpoint_session("s1")
    elapsed = time.monotonic() - start_time
    time.sleep(1 if "--control" in sys.argv else 0)
    host.stop_process()
    assert elapsed < 0.24, f"the resume and the checkpoint took {elapsed:.2f} s"
    pids = set(host.list_vms())
    if "--slow" in sys.argv:
        cluster.set_store_profile(get_latency="3s")
    elif "--healthy-store" not in sys.argv:
        cluster.set_store_profile(error_probability=1.0)
    roll_back_directories(cluster)
    host.start_process()
    time.sleep(12 if "--slow" in sys.argv else 6)
    cluster.set_store_profile()
    time.sleep(5)
    response = cluster.read_disk("s1", 3, timeout=15)
    check_that(response.status != 200 or response.body == b"new", "s1 has the checkpointed write", response.body)
    session = cluster.get_session("s1")
    is_log_lost = cluster.get_metrics(cluster.coordinators[0]).get("sandplane_log_is_lost")
    return (
        f"read: {response}; rollback_count={session.get('rollback_count')}; log_is_lost={is_log_lost}; "
        f"first VM exists: {bool(pids & set(host.list_vms()))}; checkpoint after {elapsed:.2f} s"
    )


run_case(check_registration)
