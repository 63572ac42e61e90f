#!/usr/bin/env python3
"""An agent must start once the previous agent of its --data-dir has been killed and reaped.

Steps: create sessions, and pause a VM's process between its fork and its exec, as a busy machine can. Kill the agent,
and start the next at once. Let the paused process continue 1 s later.
Expected: the agent does not exit with "cannot lock directory".
--control pauses the process after its exec.
"""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, map_concurrently, read_arguments, run_case, send_signal, start_task
from harness.data_support import IS_CONTROL

MAX_ROUNDS = 100


def pause_new_child(agent_pid, seen_pids):
    """Return the pid of a child that was paused before its exec, or with --control after it."""
    for thread_id in os.listdir(f"/proc/{agent_pid}/task"):
        with contextlib.suppress(OSError):
            pids = set(map(int, Path(f"/proc/{agent_pid}/task/{thread_id}/children").read_text().split()))
            for pid in pids - seen_pids:
                seen_pids.add(pid)
                send_signal(pid, signal.SIGSTOP)
                time.sleep(0.05)
                if (read_arguments(pid) != read_arguments(agent_pid)) == IS_CONTROL:
                    return pid
                send_signal(pid, signal.SIGCONT)
    return None


def check_restart():
    cluster = Cluster(1)
    host, paused_pid, seen_pids = cluster.hosts["host-1"], None, set()
    for round_index in range(MAX_ROUNDS):
        ids = [f"s{round_index}-{index}" for index in range(16)]
        bodies = [{"id": it, "memory_bytes": MIB, "disk_bytes": MIB} for it in ids]
        task = start_task(map_concurrently, lambda body: cluster.call_api("POST", "sessions", body), bodies)
        while not (paused_pid or task.done()):
            paused_pid = pause_new_child(host.process.pid, seen_pids)
        if paused_pid:
            break
        map_concurrently(lambda it: cluster.call_api("DELETE", f"sessions/{it}"), ids)
    assert paused_pid, f"no child was paused in {MAX_ROUNDS} rounds"
    host.stop_process()
    host.start_process()
    time.sleep(1)
    send_signal(paused_pid, signal.SIGCONT)
    check_that(host.wait_until_ready(), "the next agent starts", host.log_path.read_text().splitlines()[-1])


run_case(check_restart)
