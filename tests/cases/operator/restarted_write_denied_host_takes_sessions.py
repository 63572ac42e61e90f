#!/usr/bin/env python3
"""A host whose PUTs are denied must get no VM after its agent's restart while a healthy host has room.

Steps: a proxy answers each PUT of host-1 with 403 AccessDenied; host-2 has full access. When host-1 is `write_denied`,
restart its agent, and wait until its /readyz reports the denial again. Create 10 sessions, 100 ms apart, write to each
and evict it.
Expected: no session is on host-1, and all are saved. --control omits the restart.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case, send_request, wait_until
from harness.clients_support import HttpProxy
from harness.data_support import IS_CONTROL
from harness.known_support import ACCESS_DENIED


def deny_puts(head, _body, forward):
    return ACCESS_DENIED if head.startswith(b"PUT") else forward()


def check_placement():
    cluster = Cluster(2)
    host = cluster.hosts["host-1"]
    host.stop_process()
    host.set_flag("--s3-endpoint", HttpProxy(cluster.store.port, deny_puts).url)
    host.start_process()
    assert wait_until(lambda: cluster.get_host("host-1")["health"] == "write_denied", 20), "host-1 is not write_denied"
    if not IS_CONTROL:
        host.stop_process()
        host.start_process()
    has_denial = wait_until(lambda: b"AccessDenied" in send_request(host.port, "GET", "/readyz").body, 20, 0.02)
    assert has_denial, "/readyz of host-1 reports no denial"
    names, hosts = [f"s{index}" for index in range(10)], []
    health = cluster.get_host("host-1")["health"]
    for name in names:
        hosts.append(cluster.create_session(name, b"data")["host"])
        time.sleep(0.1)
    for name in names:
        cluster.send_command(name, "evict")

    def list_unsaved_sessions():
        return [name for name in names if cluster.get_session(name)["state"] != "idle"]

    wait_until(lambda: not list_unsaved_sessions(), 15, 0.5)
    check_equal(hosts.count("host-1"), 0, "number of sessions on host-1")
    check_equal(list_unsaved_sessions(), [], "unsaved sessions")
    return f"health {health} while /readyz reports the denial; {hosts.count('host-1')} of {len(names)} on host-1"


run_case(check_placement, timeout=120)
