#!/usr/bin/env python3
"""A snapshot that the store has lost before its report must not be recorded, while its VM has all the data.

Steps: write to a new session, and evict it. Block the host's links to the coordinators from the upload's first PUT on.
When the snapshot is stored, replace the store's volume with an empty one, and run `fleet store open
--abandon-timeline`. Unblock the links, wait for the eviction, and resume the session on the other host.
Expected: the session has the write (P1: an empty host can restore a snapshot that is reported as saved).
Options: --control keeps the volume. --parent checkpoints the session before that write.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, describe_session
from harness.move_support import get_store_id, open_timeline, restart_store
from harness.qemu_support import NO_CHECKPOINT_FLAGS


def check_unreported_snapshot():
    cluster, data = Cluster(2, host_flags=NO_CHECKPOINT_FLAGS, proxy_nodes=True, proxy_store=True), os.urandom(MIB)
    host = cluster.hosts["host-1"]
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", b"old")
    if "--parent" in sys.argv:
        cluster.checkpoint_session("s1")
    cluster.write_disk(session, data)
    stored_count, first_id = host.log_path.read_text().count("snapshot stored"), get_store_id(cluster)

    def set_links_blocked(is_blocked):
        for proxy in host.proxies:
            proxy.is_blocked = is_blocked

    host.store_proxy.request_observer = lambda it: it.startswith(b"PUT") and b".pack" in it and set_links_blocked(True)
    cluster.send_command("s1", "evict")
    assert wait_until(lambda: host.log_path.read_text().count("snapshot stored") > stored_count, 10), "no upload"
    host.store_proxy.request_observer = None
    if not IS_CONTROL:
        restart_store(cluster, "new-volume")
        open_timeline(cluster, is_sealed=False)
        assert wait_until(lambda: get_store_id(cluster) not in (first_id, None), 40), "the store was not accepted"
    assert cluster.get_session("s1")["state"] == "evicting", describe_session(cluster, "s1")
    set_links_blocked(False)
    check_that(cluster.wait_for_state("s1", ["idle", "dead"], 90), "the eviction ends", describe_session(cluster, "s1"))
    response = cluster.send_command("s1", "resume", {"host": "host-2"}, timeout=60)
    check_that(cluster.read_disk("s1", len(data)).body == data, "the session has the write", response)
    return f"the resume gave {response.status}; {describe_session(cluster, 's1')}"


run_case(check_unreported_snapshot, 240)
