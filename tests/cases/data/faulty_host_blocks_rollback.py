#!/usr/bin/env python3
"""One host with corrupt store reads must not prevent the rollback of an intact snapshot while another host is healthy.

Steps: checkpoint 64 MiB in s1 on host-1, and crash host-1. The store's replies to host-2, the emptiest host, have a
flipped bit. host-3 is healthy. The store sends 8 MB/s, so a verification takes 8 s. Accept the rollback
up to 6 times, each at once and with the current epoch.
Expected: the restore moves to host-3, and the first or second attempt succeeds.
With --control host-2's reads are intact. With --lost host-1 is declared lost first. With --delay 5 the store has no
bandwidth limit, its GETs take 100 ms, and the client waits 5 s before each retry.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, SHORT_LEASE_FLAGS, Cluster, check_that, run_case, wait_until
from harness.data_support import IS_CONTROL, describe_session
from harness.qemu_support import NO_CHECKPOINT_FLAGS

LEASE_FLAGS = "--suspect-timeout 3s --lease-duration 6s"
MAX_ATTEMPT_COUNT = 6
RETRY_SECONDS = float(sys.argv[sys.argv.index("--delay") + 1]) if "--delay" in sys.argv else 0


def check_rollback():
    cluster = Cluster(
        3, SHORT_LEASE_FLAGS if "--lost" in sys.argv else LEASE_FLAGS, NO_CHECKPOINT_FLAGS, proxy_store=True
    )
    data = os.urandom(64 * MIB)
    with cluster.exclude_host("host-2"), cluster.exclude_host("host-3"):
        cluster.create_session("s1", data, memory_bytes=16 * MIB, disk_bytes=128 * MIB)
    for index in range(3):
        cluster.create_idle_session(f"other-{index}", b"x")
        cluster.resume_session(f"other-{index}", host="host-3")
    cluster.checkpoint_session("s1")
    cluster.hosts["host-1"].crash_host()
    assert cluster.wait_for_state("s1", ["unreachable"], 20), cluster.get_session("s1")
    if "--lost" in sys.argv:
        assert wait_until(lambda: cluster.get_host("host-1")["state"] == "lost", 30), "host-1 is not lost"
    cluster.hosts["host-2"].store_proxy.is_corrupting = not IS_CONTROL
    cluster.set_store_profile(**({"get_latency": "100ms"} if RETRY_SECONDS else {"download_bandwidth": "8MB"}))
    statuses = []
    while len(statuses) < MAX_ATTEMPT_COUNT and 200 not in statuses:
        response = cluster.accept_rollback("s1")
        statuses.append(response.status)
        print(response, describe_session(cluster, "s1"), cluster.get_host("host-2")["health"])
        time.sleep(RETRY_SECONDS)
    if 200 not in statuses:
        body = {"allow_rollback": True, "epoch": cluster.get_session("s1")["epoch"], "host": "host-3"}
        print(f"with host=host-3: {cluster.send_command('s1', 'resume', body).status}")
    if check_that(200 in statuses[:2], "the first or second rollback succeeds", statuses):
        check_that(cluster.read_disk("s1", 4096).body == data[:4096], "the saved page is read")
    return f"statuses {statuses}; corrupted replies {cluster.hosts['host-2'].store_proxy.corrupted_count}"


run_case(check_rollback, timeout=240, host_options=["no_peer_reads"])
