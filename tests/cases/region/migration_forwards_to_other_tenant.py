#!/usr/bin/env python3
"""A key reaches only the sessions of its tenant (deploy.md: Names and isolation).

Steps: the default tenant and `acme` each have a session `s1`, and the default tenant's has migrated. A key of `acme`
reads and writes its own through a coordinator while that migrates.
Expected: no read returns the other session's data, and no write changes it. With --control it does not migrate.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case
from harness.region_support import IS_CONTROL, SMALL_SIZES, Endpoint

SECRET, MARKER, MARKER_OFFSET = b"default secret", b"acme", 4096


def check_isolation():
    cluster = Cluster(2)
    api = Endpoint(cluster, cluster.coordinators[0])
    key = api.create_tenant("acme")
    cluster.create_session("s1", SECRET)
    assert cluster.send_command("s1", "migrate").status == 200
    assert api.call_api("POST", "sessions", {"id": "s1", **SMALL_SIZES}, key).status == 201
    is_done = threading.Event()

    def count_foreign_reads(is_writer):
        read_count = 0
        while not is_done.is_set():
            if is_writer:
                api.call_api("PUT", f"sessions/s1/guest/disk?offset={MARKER_OFFSET}", MARKER, key)
            else:
                read_count += api.read_disk("s1", len(SECRET), key).body == SECRET
        return read_count

    with ThreadPoolExecutor(8) as pool:
        counts = pool.map(count_foreign_reads, [False, True] * 4)
        try:
            time.sleep(0.5)
            assert IS_CONTROL or cluster.send_command("acme~s1", "migrate").status == 200
            time.sleep(0.5)
        finally:
            is_done.set()
        read_count = sum(counts)
    is_written = cluster.read_disk("s1", len(MARKER), MARKER_OFFSET).body == MARKER
    check_that(
        read_count == 0 and not is_written,
        "the default tenant's session is neither read nor written",
        f"{read_count} reads; written: {is_written}",
    )


run_case(check_isolation)
