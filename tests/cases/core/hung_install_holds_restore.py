#!/usr/bin/env python3
"""A restore must leave a VM that was created, and then accepts no pages.

Steps: evict a session, and make each GET of the store take 0.8 s. Resume the session, and stop its new VM's process
while the host waits for the manifest.
Expected: the resume gives 200 within 40 s, on the other host, with the saved data (architecture.md, Moving a restore).
With --eager the hosts restore eagerly. With --control the VM is not stopped.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case, send_signal, start_task, wait_until
from harness.leads_support import IS_CONTROL

RESUME_TIMEOUT_SECONDS = 40


def check_hung_install():
    mode_flag = "--eager-restore" if "--eager" in sys.argv else ""
    cluster, data = Cluster(2, host_flags=f"--cache-size 0 {mode_flag}"), os.urandom(MIB)
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        cluster.create_idle_session("s", data)
    assert wait_until(lambda: not host.list_vms(), 10), "host-1 still has a VM"
    cluster.set_store_profile(get_latency="800ms")

    def stop_vm():
        pids = wait_until(host.list_vms, 10)
        time.sleep(0.4)
        for pid in pids:
            send_signal(pid, signal.SIGSTOP)

    if not IS_CONTROL:
        start_task(stop_vm)
    response = cluster.send_command("s", "resume", {}, timeout=RESUME_TIMEOUT_SECONDS)
    if check_that(response.status == 200, "the resume gives 200", response):
        check_equal(response.json["host"], "host-1" if IS_CONTROL else "host-2", "the session's host")
        check_that(cluster.read_disk("s", MIB).body == data, "the session has its data")
    return f"the resume gave {response.status} after {response.elapsed:.0f} s"


run_case(check_hung_install)
