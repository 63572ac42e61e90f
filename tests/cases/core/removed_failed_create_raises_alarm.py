#!/usr/bin/env python3
"""The VM of a failed create must raise no epoch alarm when its host returns after the record's removal.

Steps: with --deleted-retention 2s, hold the host's requests to the coordinators and create a session. Kill the agent
once it has started the VM, so the create fails. Wait until the host is lost and the record is removed. Stop the VM's
process (SIGSTOP), as a stalled disk or swapping does, start the agent, and continue the VM 15 s later.
Expected: the VM is destroyed, sandplane_epoch_alarms stays 0, and a repeat of the create gives 201.
With --control the retention is 1h. With --responsive the VM's process is not stopped.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, check_equal, check_that, run_case, send_signal, start_task, wait_until


def check_return():
    retention = "1h" if "--control" in sys.argv else "2s"
    cluster = Cluster(1, f"{SHORT_LEASE_FLAGS} --deleted-retention {retention}", proxy_nodes=True)
    host = cluster.hosts["host-1"]
    cluster.create_idle_session("other", b"saved")
    assert wait_until(lambda: not host.list_vms(), 10), "the VM of the other session remains"
    time.sleep(1)
    for proxy in host.proxies:
        if proxy.source is host:
            proxy.request_delay = 60
    create_task = start_task(cluster.call_api, "POST", "sessions", {"id": "work"})
    assert wait_until(lambda: "VM restored session=work" in host.log_path.read_text(), 3), "no VM was started"
    host.stop_process()
    response, pids = create_task.result(), host.list_vms()
    assert response.status == 503 and pids, f"create: {response}; VMs: {pids}"
    assert wait_until(lambda: cluster.get_host(host.name)["state"] == "lost", 30), "the host is not lost"
    time.sleep(6)

    stopped_pids = [] if "--responsive" in sys.argv else pids
    for pid in stopped_pids:
        send_signal(pid, signal.SIGSTOP)
    host.set_flag("--coordinators", ",".join(node.url for node in cluster.coordinators))
    host.set_flag("--advertise-url", host.url)
    host.start_process()
    time.sleep(15)
    for pid in stopped_pids:
        send_signal(pid, signal.SIGCONT)
    check_that(wait_until(lambda: not host.list_vms(), 15), "the failed create's VM is destroyed")
    alarm_count = cluster.get_metrics(cluster.get_leader())["sandplane_epoch_alarms"]
    check_equal(alarm_count, 0, "sandplane_epoch_alarms")
    response = cluster.call_api("POST", "sessions", {"id": "work"})
    check_that(response.status == 201, "the repeated create", response)
    print("delete:", cluster.call_api("DELETE", "sessions/work"))
    print("other session:", cluster.read_disk("other", 5))
    return f"{alarm_count:.0f} epoch alarms; the create gave {response.status}"


run_case(check_return)
