#!/usr/bin/env python3
"""A rollback that names no host must be served if one host has lost its link to the store and another has not.

Steps: save a session, resume it on host-1 and kill its VM. Block host-1's link to the store. Accept the rollback,
which host-1 can restore from its cache.
Expected: the rollback gets 200 and the session reads "saved" (architecture.md, "Moving a restore").
With --control the link is not blocked.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case, send_signal, wait_until
from harness.operator_support import IS_CONTROL


def check_rollback():
    cluster = Cluster(2, proxy_store=True)
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        cluster.create_idle_session("s1", b"saved", memory_bytes=MIB, disk_bytes=MIB)
    cluster.write_disk(cluster.resume_session("s1", host=host.name), b"dirty")
    for pid in host.list_vms():
        send_signal(pid, signal.SIGKILL)
    assert wait_until(lambda: cluster.get_session("s1")["rollback_required"], 20), "s1 requires no rollback"

    host.store_proxy.is_blocked = not IS_CONTROL
    response = cluster.accept_rollback("s1")
    check_equal(response.status, 200, "the status of the rollback")
    check_equal(cluster.read_disk("s1", 5).body, b"saved", "the disk after the rollback")
    session = cluster.get_session("s1")
    return f"status {response.status}; {session['state']} on {session['host']}"


run_case(check_rollback)
