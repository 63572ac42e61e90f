#!/usr/bin/env python3
"""A damaged object whose only intact copy is pinned on a host that is down is repaired once that host returns
(storage.md#pins).

Steps: checkpoint 48 MiB, damage one pack in the store, and evict the session, which pins the pack on host-1. Stop
host-1's agent, and resume the session on host-2 once host-1 is `suspect`. When the snapshot is `corrupt`, start host-1
again, and read the damaged page for up to 90 s.
Expected: the read returns the saved data.
With --control the session is evicted before host-1 returns, so it is `dead`, and the leader's recheck repairs it.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import PAGE_BYTES, describe_session, find_pack, invert_bytes
from harness.migration_support import IS_CONTROL, create_session_on_first_host

OFFSET, READ_SECONDS = 20 * MIB, 90


def check_repair():
    cluster, data = Cluster(2), os.urandom(48 * MIB)
    host, expected = cluster.hosts["host-1"], data[OFFSET : OFFSET + PAGE_BYTES]
    create_session_on_first_host(cluster, "s1", data, memory_bytes=MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("s1")
    invert_bytes(*find_pack(cluster, "s1", expected[:64]))
    cluster.evict_session("s1")
    assert wait_until(lambda: cluster.get_host(host.name)["vm_count"] == 0, 10), "host-1 still has a VM"
    host.stop_process(signal.SIGTERM)
    assert wait_until(lambda: cluster.get_host(host.name)["state"] == "suspect", 30), "host-1 is not suspect"
    cluster.resume_session("s1")
    assert wait_until(lambda: "integrity=corrupt" in describe_session(cluster, "s1"), 30), "the damage was not found"
    time.sleep(10)  # The rewrite and its verification end.
    if IS_CONTROL:
        cluster.send_command("s1", "evict")
        assert cluster.wait_for_state("s1", ["dead"]), "the session is not dead after its eviction"
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    start_time = time.monotonic()
    is_read = wait_until(lambda: cluster.read_disk("s1", PAGE_BYTES, OFFSET, 10).body == expected, READ_SECONDS, 1)
    figure = f"{time.monotonic() - start_time:.0f} s after host-1's return: {describe_session(cluster, 's1')}"
    check_that(is_read, "the page is readable", figure)
    return figure


run_case(check_repair)
