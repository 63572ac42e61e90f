#!/usr/bin/env python3
"""A session must not get an epoch alarm from the VM of an earlier failed create with its id.

Steps: with --deleted-retention 8s, hold the requests of three hosts to the coordinators and create a session. Kill each
agent once it has started a VM, so the create moves twice and fails. Wait until the hosts are lost and the record is
removed. Start the agent that has the oldest VM, create the session again, and write to it. Start the other agents.
Evict and resume the session.
Expected: the new session's epoch exceeds those of the removed record, it becomes idle, and it resumes with its write.
With --control the retention is 1h.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import (
    SHORT_LEASE_FLAGS,
    Cluster,
    check_equal,
    check_that,
    map_concurrently,
    run_case,
    start_task,
    wait_until,
)


def kill_agent_after_restore(host):
    """Return the id of the VM that host started."""
    assert wait_until(lambda: "VM restored session=work" in host.log_path.read_text(), 10, 0.005), "no VM was started"
    host.stop_process()
    return int(host.log_path.read_text().split("VM restored session=work epoch=")[1].split()[0])


def check_second_create():
    retention = "1h" if "--control" in sys.argv else "8s"
    cluster = Cluster(3, f"{SHORT_LEASE_FLAGS} --deleted-retention {retention}", proxy_nodes=True)
    hosts = list(cluster.hosts.values())
    time.sleep(2)
    for host in hosts:
        for proxy in host.proxies:
            proxy.request_delay = 60 if proxy.source is host else 0
    create_task = start_task(cluster.call_api, "POST", "sessions", {"id": "work"})
    vm_ids = map_concurrently(kill_agent_after_restore, hosts)
    assert all(isinstance(vm_id, int) for vm_id in vm_ids), f"vm_ids={vm_ids}"
    assert create_task.result().status == 503, f"create: {create_task.result()}"
    are_lost = wait_until(lambda: all(cluster.get_host(host.name)["state"] == "lost" for host in hosts), 30)
    assert are_lost, "a host is not lost"
    time.sleep(16)

    def start_agent(host):
        host.set_flag("--coordinators", ",".join(node.url for node in cluster.coordinators))
        host.set_flag("--advertise-url", host.url)
        host.start_process()
        assert host.wait_until_ready(), f"{host.name} is not ready"

    first_host = hosts.pop(vm_ids.index(min(vm_ids)))
    start_agent(first_host)
    assert wait_until(lambda: not first_host.list_vms(), 8), "the oldest VM was not destroyed"
    session = cluster.create_session("work", b"data")
    check_that(session["epoch"] > max(vm_ids), f"the new epoch exceeds the failed create's {vm_ids}", session["epoch"])
    for host in hosts:
        start_agent(host)
    time.sleep(5)
    alarm_count = cluster.get_metrics(cluster.get_leader())["sandplane_epoch_alarms"]
    check_equal(alarm_count, 0, "sandplane_epoch_alarms")
    cluster.send_command("work", "evict")
    check_that(cluster.wait_for_state("work", ["idle"], 20), "the session is idle 20 s after the evict")
    state = cluster.get_session("work")["state"]
    check_equal(cluster.read_disk("work", 4).body, b"data", "the write")
    return f"epoch {session['epoch']} after {vm_ids}; {alarm_count:.0f} epoch alarms; {state} after the evict"


run_case(check_second_create)
