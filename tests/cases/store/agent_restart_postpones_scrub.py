#!/usr/bin/env python3
"""The scrub reads a pinned pack after 6 hours (storage.md#pins). Needs root, `cc` and `unshare --time`.

Steps: checkpoint a session, damage one pack in the store, and evict the session, which pins that pack. Restart the
agent 7 hours later: all wall clocks, and the agent's boot clock in its own time namespace, move forward by that time.
After 20 s the host's disk is lost.
Expected: another host reads the saved page, because the overdue scrub has repaired the pack.
A control without the restart would take 6 hours. With --control a drain makes the scrub due instead.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.runner import BINARY
from harness.store_support import IS_CONTROL, PAGE_OFFSET, WallClock, restart_node, write_page_outside_working_set

ELAPSED_SECONDS = 7 * 3600


def check_saved_page():
    cluster = Cluster(2)
    host, clocks = cluster.hosts["host-1"], {node: WallClock(cluster, node) for node in cluster.nodes}
    cluster.store.stop_process(signal.SIGTERM)
    cluster.store.start_process()
    for node in cluster.nodes[1:]:
        restart_node(node)
    with cluster.exclude_host("host-2"):
        session = cluster.create_session("s1", memory_bytes=MIB, disk_bytes=64 * MIB)
    page = write_page_outside_working_set(cluster, session)
    cluster.checkpoint_session("s1")
    invert_bytes(*find_pack(cluster, "s1", page[:64]))
    cluster.evict_session("s1")
    assert wait_until(lambda: not host.list_vms(), 10), "the VM was not destroyed"
    host.stop_process(signal.SIGTERM)
    for clock in clocks.values():
        clock.set_offset(ELAPSED_SECONDS)
    argv = ["unshare", "--time", "--boottime", ELAPSED_SECONDS, "--monotonic", ELAPSED_SECONDS, BINARY, *host.arguments]
    with open(host.log_path, "ab") as log:
        host.process = subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, env=clocks[host].variables)
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    if IS_CONTROL:
        cluster.set_draining(host.name, True)
    time.sleep(20)
    pinned_bytes = cluster.get_metrics(host)["sandplane_host_pinned_bytes"]
    host.crash_host()
    host.erase_data()
    read = cluster.read_disk("s1", len(page), PAGE_OFFSET, timeout=30)
    check_that(read.body == page, "the saved page is read", "" if read.body == page else read)
    return f"{pinned_bytes:.0f} bytes were pinned; read {read.status}; {describe_session(cluster, 's1')}"


run_case(check_saved_page)
