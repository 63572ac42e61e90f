#!/usr/bin/env python3
"""A resume and a proxied request must reach a VM that serves its binding, although the acknowledgement is lost.

Steps: resume a session, and cut its host off from the coordinators' node routes after it has received the binding and
before its acknowledgement arrives. Guest routes still reach the host, also from the coordinators. Send a bare resume,
and a read through a coordinator.
Expected: each gets 200 within 15 s.
--control starts the partition after the acknowledgement.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, start_task, wait_until
from harness.leads_support import IS_CONTROL

SESSION_ID, TIMEOUT_SECONDS = "restored-session", 15


def restore_without_binding(cluster, host, outbound_links):
    """Make the session `active`, while outbound_links hold the replies that contain its binding."""
    restore_started = threading.Event()

    def observe_store_request(chunk):
        if SESSION_ID.encode() in chunk:
            restore_started.set()

    def observe_report(chunk):
        for link in outbound_links if SESSION_ID.encode() in chunk else []:
            link.is_reply_blocked = True

    host.store_proxy.is_reply_blocked, host.store_proxy.request_observer = True, observe_store_request
    start_task(cluster.send_command, SESSION_ID, "resume", {"host": host.name})
    assert restore_started.wait(10), "the restore did not start"
    time.sleep(1)  # Let the reports about the evicted VM pass.
    for link in outbound_links:
        link.request_observer = observe_report
    host.store_proxy.is_reply_blocked = False
    assert cluster.wait_for_state(SESSION_ID, ["active"], 10), "the session is not active"


def check_requests_during_partition():
    cluster = Cluster(1, host_flags="--cache-size 0", proxy_nodes=True, proxy_store=True)
    cluster.create_idle_session(SESSION_ID, b"data")
    host, partition_ended = cluster.hosts["host-1"], threading.Event()
    outbound_links = [link for link in host.proxies if link.source]
    if IS_CONTROL:
        cluster.resume_session(SESSION_ID)
    else:
        restore_without_binding(cluster, host, outbound_links)
    for link in host.proxies:
        link.request_observer = lambda chunk, link=link: (link.source or b" /node/" in chunk) and partition_ended.wait()
    for link in outbound_links:
        link.is_reply_blocked = False
    session = cluster.get_session(SESSION_ID)
    assert wait_until(lambda: cluster.call_guest(session, "GET", "status").status == 200, 10), "the VM does not serve"
    tasks = {
        "resume": start_task(cluster.send_command, SESSION_ID, "resume", {}, timeout=TIMEOUT_SECONDS),
        "proxied read": start_task(cluster.read_disk, SESSION_ID, 4, timeout=TIMEOUT_SECONDS),
    }
    for name, task in tasks.items():
        check_that(task.result().status == 200, f"the {name} gets 200", task.result())
    return "; ".join(f"{name}: {task.result().status or 'no answer'}" for name, task in tasks.items())


run_case(check_requests_during_partition)
