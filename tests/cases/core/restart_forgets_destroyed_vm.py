#!/usr/bin/env python3
"""An agent that restarts with its disk just after it destroyed a deleted session's VM must not block delete and drain.

Steps: with default timeouts, make one report of a host 50 ms slower than usual, as loaded coordinators do. The host
then defers its reports of destroyed VMs by 1 s. Delete a session, and restart the agent with SIGTERM once the VM's
process and directory are gone. Drain the host, and repeat the delete.
Expected: within 30 s of the restart, the delete gives 204 and the host is `drained`.
With --control the agent restarts after the first delete has answered.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, start_task, wait_until

SETTLING_SECONDS = 30


def check_restart_after_destroy():
    cluster = Cluster(1, proxy_nodes=True)
    host = cluster.hosts["host-1"]
    cluster.create_session("s1", b"data", memory_bytes=MIB, disk_bytes=MIB)
    time.sleep(2)
    outbound_proxies = [proxy for proxy in host.proxies if proxy.source is host]
    for proxy in outbound_proxies:
        proxy.request_delay = 0.05
    cluster.checkpoint_session("s1")
    for proxy in outbound_proxies:
        proxy.request_delay = 0
    delete_task = start_task(cluster.call_api, "DELETE", "sessions/s1")
    is_destroyed = wait_until(lambda: not list(host.data_directory.glob("vms/*/s1@*")), 10, 0.005)
    assert is_destroyed and not host.list_vms(), "the VM of s1 was not destroyed"
    if "--control" in sys.argv:
        delete_task.result()
    host.stop_process(signal.SIGTERM)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    start_time = time.monotonic()
    cluster.set_draining(host.name, True)
    is_deleted = wait_until(lambda: cluster.call_api("DELETE", "sessions/s1").status == 204, SETTLING_SECONDS)
    elapsed = time.monotonic() - start_time
    check_that(is_deleted, "the delete gives 204", cluster.call_api("DELETE", "sessions/s1"))
    is_drained = wait_until(lambda: cluster.is_host_drained(host.name), 2)
    check_that(is_drained, "the empty host is drained", cluster.get_host(host.name))
    return f"the delete {'succeeded' if is_deleted else 'still failed'} {elapsed:.0f} s after the restart"


run_case(check_restart_after_destroy)
