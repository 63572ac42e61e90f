#!/usr/bin/env python3
"""A session whose VM has exited must not read as `active` and give out a binding for the length of an upload.

Steps: with default timeouts, write 24 MiB to a saved session, and limit the store's uploads to 600 kB/s. When the
background checkpoint has started, kill the VM's process. For up to 60 s, resume the session and use each binding.
Expected: from 5 s after the exit on, no resume answers 200 with a binding that does not serve. The resume may wait,
or be refused.
With --control the VM is killed before a checkpoint starts.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, send_signal, wait_until

IS_CONTROL = "--control" in sys.argv


def check_exit_during_checkpoint():
    cluster = Cluster(2)
    session = cluster.create_session("s", b"saved", memory_bytes=4 * MIB, disk_bytes=32 * MIB)
    cluster.checkpoint_session("s")
    cluster.set_store_profile(upload_bandwidth="600kB")
    cluster.write_disk(session, os.urandom(24 * MIB))
    if not IS_CONTROL:
        assert wait_until(lambda: cluster.call_api("GET", "uploads").json.get("uploads"), 45), (
            "no checkpoint after 45 s"
        )
        time.sleep(1)
    (pid,) = cluster.hosts[session["host"]].list_vms()
    send_signal(pid, signal.SIGKILL)
    exit_time, wrong_seconds, last_answer = time.monotonic(), 0, None
    while time.monotonic() < exit_time + 60:
        start_time, response = time.monotonic(), cluster.send_command("s", "resume", {}, timeout=60)
        if response.status == 200 and (answer := cluster.call_guest(response.json, "GET", "status")).status != 200:
            wrong_seconds, last_answer = start_time - exit_time, answer
        elif response.status != 503:
            break
        time.sleep(0.5)
    print("last resume:", response)
    check_that(wrong_seconds < 5, "no resume returns the binding of the exited VM after 5 s", last_answer)
    return f"resumes returned a binding that does not serve for {wrong_seconds:.1f} s after the VM's exit"


run_case(check_exit_during_checkpoint)
