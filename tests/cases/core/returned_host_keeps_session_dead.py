#!/usr/bin/env python3
"""A session must not stay `dead` with `host_lost` once its host is `ready` again and still has its VM.

Steps: write to a session that has no snapshot. Block its VM, and cut the host off until it is `lost`. End the
partition, and wait for 20 s after the host is `ready`.
Expected (concepts.md: "When it returns, its sessions continue on their VMs"): the session is not `dead`. Without the
partition, or after a restart of the agent, a session with such a VM is `active`.
Options: the VM is blocked with SIGSTOP; --full-disk uses a lazy Linux guest on a full host disk instead.
--control restarts the agent after the partition.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import SHORT_LEASE_FLAGS, Cluster, QemuCluster, check_that, run_case, send_signal, wait_until
from harness.data_support import fill_disk
from harness.qemu_support import NO_CHECKPOINT_FLAGS

OPTIONS = {
    "coordinator_flags": SHORT_LEASE_FLAGS,
    "host_flags": f"{NO_CHECKPOINT_FLAGS} --cache-size 0B",
    "proxy_nodes": True,
}


def start_paused_vm():
    """Return the cluster, the session id, and a function that unblocks the VM."""
    cluster = Cluster(1, **OPTIONS)
    cluster.create_session("s1", b"acknowledged")
    (pid,) = cluster.hosts["host-1"].list_vms()
    send_signal(pid, signal.SIGSTOP)
    return cluster, "s1", lambda: send_signal(pid, signal.SIGCONT)


def start_guest_on_full_disk():
    """Like start_paused_vm."""
    from e2b import Sandbox

    cluster = QemuCluster(1, disk_sizes={"host-1": "1200M"}, **OPTIONS)
    sandbox = Sandbox.create(timeout=600)
    sandbox.commands.run("setsid sh -c 'sleep 3; head -c 32M /dev/urandom > /dev/shm/data' >/dev/null 2>&1 &")
    filler_path = fill_disk(cluster.hosts["host-1"])
    time.sleep(6)
    return cluster, sandbox.sandbox_id, filler_path.unlink


def check_returned_host():
    cluster, session_id, unblock_vm = start_guest_on_full_disk() if "--full-disk" in sys.argv else start_paused_vm()
    host = cluster.hosts["host-1"]
    for is_blocked, expected_state in ((True, "lost"), (False, "ready")):
        for proxy in host.proxies:
            proxy.is_blocked = is_blocked
        assert wait_until(lambda: cluster.get_host(host.name)["state"] == expected_state, 40), (
            f"the host is not {expected_state}"
        )
    if "--control" in sys.argv:
        host.stop_process(signal.SIGTERM)
        host.start_process()
    cluster.wait_for_state(session_id, ["active"], 20)
    session = cluster.get_session(session_id)
    figure = f"host {cluster.get_host(host.name)['state']}, session {session['state']} ({session['dead_reason']})"
    check_that(session["state"] != "dead", "the session is not dead", figure)
    unblock_vm()
    assert cluster.wait_for_state(session_id, ["active"], 30), (
        "the session is not active 30 s after its VM was unblocked"
    )
    return figure


run_case(check_returned_host, timeout=300)
