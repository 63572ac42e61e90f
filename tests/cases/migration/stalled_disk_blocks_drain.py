#!/usr/bin/env python3
"""A drain must move the sandboxes off a host whose disk is stalled, and must not keep them from being saved.

The runbook's remedy for `disk_stalled` is to drain the host (runbook.md#sandplanehostsunhealthy). An eviction reads
back a pack that cannot be synced (storage.md#read-back), and each write of a sandbox in use is saved within its
`max_unsaved_age` (storage.md#maximum-unsaved-age).

Steps: with default hosts, checkpoint a session whose `max_unsaved_age` is 4 s, and write a counter to its memory. Block
the writes of host-1's device, and drain the host. After 45 s kill the host, as an operator would who reboots it, and
accept any rollback. Needs root and loop devices.
Expected: the session has left host-1 before that, and the lost writes span at most `max_unsaved_age` and
MARGIN_SECONDS.
With --control the device does not stall. --shutdown sends SIGUSR1 instead of the drain. --no-drain leaves the stalled
host alone and checks only the loss, and --read-back starts the hosts with that flag; both pass.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal
from harness.migration_support import IS_CONTROL, CounterWriter, create_session_on_first_host, roll_back_after_host_loss
from harness.power_support import move_to_faulty_disk

MAX_UNSAVED_AGE, MARGIN_SECONDS, DRAIN_SECONDS = 4, 6, 45


def check_drain():
    cluster = Cluster(2, host_flags="--read-back" * ("--read-back" in sys.argv))
    host = cluster.hosts["host-1"]
    disk = move_to_faulty_disk(host)
    fields = {"memory_bytes": 16 * MIB, "disk_bytes": 16 * MIB, "max_unsaved_age_seconds": MAX_UNSAVED_AGE}
    session = create_session_on_first_host(cluster, "s1", os.urandom(4 * MIB), **fields)
    cluster.checkpoint_session("s1")
    writer = CounterWriter(cluster, session)
    time.sleep(3)
    disk.sync_file_system()
    with contextlib.nullcontext() if IS_CONTROL else disk.stall_writes():
        time.sleep(4)
        if "--shutdown" in sys.argv:
            host.process.send_signal(signal.SIGUSR1)
        elif "--no-drain" not in sys.argv:
            cluster.set_draining(host.name, True)
        time.sleep(DRAIN_SECONDS)
        writer.stop_writes()
        session = cluster.get_session("s1")
        for pid in [host.process.pid] * host.is_running() + host.list_vms():
            send_signal(pid, signal.SIGKILL)
    description = f"{session['state']} on {session['host']}"
    if "--no-drain" not in sys.argv:
        check_that(session["host"] != host.name, f"the session has left host-1 after {DRAIN_SECONDS} s", description)
    lost_seconds = writer.measure_lost_seconds(roll_back_after_host_loss(cluster, "s1", host.name))
    figure = f"{description} after {DRAIN_SECONDS} s; lost {lost_seconds:.0f} s of acknowledged writes"
    check_that(lost_seconds <= MAX_UNSAVED_AGE + MARGIN_SECONDS, "the loss is within the bound", figure)
    return figure


run_case(check_drain)
