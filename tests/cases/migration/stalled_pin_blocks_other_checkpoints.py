#!/usr/bin/env python3
"""Each write of a sandbox in use is saved within its `max_unsaved_age` (storage.md#maximum-unsaved-age).

A checkpoint needs no write to the host's disk, and another session's idle timeout must not block it.

Steps: on one default host, save 48 MiB of a session `quiet`, and write a counter to the memory of a session `busy`,
whose `max_unsaved_age` is 4 s. Block the writes of the host's device, and let `quiet` reach an idle timeout of 4 s.
After 40 s kill the host, and accept the rollback of `busy`. Needs root and loop devices.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the device stalls too, but `quiet` keeps the default idle timeout.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss
from harness.power_support import move_to_faulty_disk

MAX_UNSAVED_AGE, MARGIN_SECONDS, STALL_SECONDS = 4, 6, 40


def check_lost_writes():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host)
    fields = {"memory_bytes": MIB, "disk_bytes": 64 * MIB}
    create_session_on_first_host(cluster, "quiet", os.urandom(48 * MIB), **fields)
    cluster.checkpoint_session("quiet")
    session = create_session_on_first_host(cluster, "busy", max_unsaved_age_seconds=MAX_UNSAVED_AGE, **fields)
    cluster.checkpoint_session("busy")
    writer = CounterWriter(cluster, session)
    time.sleep(3)
    disk.sync_file_system()
    with disk.stall_writes():
        if not IS_CONTROL:
            response = cluster.send_command("quiet", "idle-timeout", {"seconds": 4})
            assert response.status == 200, f"idle-timeout: {response}"
        time.sleep(STALL_SECONDS)
        writer.stop_writes()
        print(f"quiet is {cluster.get_session('quiet')['state']}; host-1 is {cluster.get_host(host.name)['health']}")
        for pid in [host.process.pid, *host.list_vms()]:
            send_signal(pid, signal.SIGKILL)
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "busy", host.name))
    figure = f"lost {lost_seconds:.0f} s of acknowledged writes, with a max_unsaved_age of {MAX_UNSAVED_AGE} s"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_lost_writes)
