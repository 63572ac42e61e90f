#!/usr/bin/env python3
"""A host whose PUTs are denied must get no sessions, also while a replica that has a new address leads.

Steps: replace replica 3 at a new port as runbook.md describes; the hosts keep the old address. Restart leaders until
the replacement leads. Deny the PUTs of host-1, and evict its session. After 20 s, create six sessions.
Expected: none is placed on host-1, and `fleet status` exits with 1.
With --control the replacement has the old address.
"""

import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_equal, run_case
from harness.clients_support import HttpProxy
from harness.known_support import ACCESS_DENIED
from harness.replacement_support import elect_replacement


def check_write_denial():
    cluster, denial_event = Cluster(2), threading.Event()
    host, replacement = cluster.hosts["host-1"], cluster.coordinators[2]

    def deny_puts(head, _body, forward):
        return ACCESS_DENIED if denial_event.is_set() and head.startswith(b"PUT") else forward()

    host.stop_process()
    host.set_flag("--s3-endpoint", HttpProxy(cluster.store.port, deny_puts).url)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready"
    with cluster.exclude_host("host-2"):
        cluster.create_session("early", b"data")
    elect_replacement(cluster, replacement)
    denial_event.set()
    cluster.send_command("early", "evict")
    time.sleep(20)
    hosts = [cluster.create_session(f"late-{index}", b"data")["host"] for index in range(6)]
    check_equal(hosts.count(host.name), 0, "number of later sessions on host-1")
    check_equal(cluster.run_cli("fleet", "status").returncode, 1, "the exit code of fleet status")
    return f"health of host-1: {cluster.get_host(host.name)['health']}; later sessions: {hosts}"


run_case(check_write_denial)
