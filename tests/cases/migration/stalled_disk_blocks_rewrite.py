#!/usr/bin/env python3
"""A checkpoint "does not wait for a stalled cache disk" (storage.md#maximum-unsaved-age), also if it is a rewrite.

Steps: on one default host, save 48 MiB of a session `quiet`. Write a counter to the memory of a session `busy`, which
has a template of 8 MiB and a `max_unsaved_age` of 4 s. Block the writes of the host's device, and evict `quiet`.
Report damage to the template, as `fleet verify` does. After 40 s kill the host, and accept the rollback of `busy`.
Needs root and loop devices.
Expected: the lost writes span at most `max_unsaved_age` and MARGIN_SECONDS.
With --control the device does not stall.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal
from harness.data_support import build_random_template
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss
from harness.power_support import move_to_faulty_disk

MAX_UNSAVED_AGE, MARGIN_SECONDS, STALL_SECONDS = 4, 6, 40


def check_lost_writes():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host)
    build_random_template(cluster, "base", 8 * MIB)
    create_session_on_first_host(cluster, "quiet", os.urandom(48 * MIB), memory_bytes=MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("quiet")
    session = create_session_on_first_host(cluster, "busy", template="base", max_unsaved_age_seconds=MAX_UNSAVED_AGE)
    cluster.checkpoint_session("busy")
    writer = CounterWriter(cluster, session)
    time.sleep(3)
    disk.sync_file_system()
    with contextlib.nullcontext() if IS_CONTROL else disk.stall_writes():
        cluster.send_command("quiet", "evict")
        time.sleep(2)
        response = cluster.call_api("POST", "templates/base/report-damage")
        assert response.status == 204, f"report-damage: {response}"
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
