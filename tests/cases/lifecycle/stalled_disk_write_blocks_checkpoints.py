#!/usr/bin/env python3
"""A guest's disk write that waits for the host's disk blocks no checkpoint (storage.md#maximum-unsaved-age).

Steps: in a session with a `max_unsaved_age` of 4 s, write a counter to the memory five times a second. Freeze the
host's file system, and after 1 s write to the session's disk twice. After 15 s kill the host, and accept the rollback.
Needs root and loop devices.
Expected: each write that was acknowledged `max_unsaved_age` and MARGIN_SECONDS before the kill is saved.
With --control the guest does not write to its disk.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal, start_task
from harness.lifecycle_support import mount_host_disk, stall_disk
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss

MAX_UNSAVED_AGE, MARGIN_SECONDS, STALL_SECONDS = 4, 4, 15


def write_disk_blocks(cluster, session, blocks):
    """Write each of blocks to offset 0, and return the last one that was acknowledged."""
    last_block = None
    for block in blocks:
        if cluster.call_guest(session, "PUT", "disk?offset=0", block, timeout=STALL_SECONDS).status != 200:
            break
        last_block = block
    return last_block


def check_lost_writes():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    mount_host_disk(host)
    blocks = [os.urandom(2 * MIB + 100) for _ in range(3)]
    fields = {"memory_bytes": MIB, "disk_bytes": 8 * MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    session = create_session_on_first_host(cluster, "busy", blocks[0], **fields)
    writer = CounterWriter(cluster, session)
    cluster.checkpoint_session("busy")
    # During the stall, list_vms also returns the process that ends it.
    pids = [host.process.pid, *host.list_vms()]
    with stall_disk(host):
        time.sleep(1)
        disk_writer = start_task(write_disk_blocks, cluster, session, [] if IS_CONTROL else blocks[1:])
        time.sleep(STALL_SECONDS)
        kill_time = time.monotonic()
        for pid in pids:
            send_signal(pid, signal.SIGKILL)
    writer.stop_writes()
    expected_block = disk_writer.result() or blocks[0]
    counter = roll_back_after_host_loss(cluster, "busy", host.name)
    lost_times = [value for key, value in writer.acknowledgement_times.items() if key > counter]
    age = kill_time - min(lost_times, default=kill_time)
    figure = f"the oldest lost write was {age:.0f} s old, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(age <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    is_saved = cluster.read_disk("busy", len(expected_block)).body == expected_block
    check_that(is_saved, "the disk has its last acknowledged write", figure)
    return figure


run_case(check_lost_writes)
