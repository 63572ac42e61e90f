#!/usr/bin/env python3
"""A host whose uploads advance slowly must show that progress, and no fault of the store.

Steps: write 4 MiB to a session, limit uploads to 20 kB/s, and evict it. Poll its host's health for 65 s, which is
longer than the timeout of a PUT without progress.
Expected: the host is never `store_unreachable`, and the upload's progress is then between 256 KiB and 4 MiB.
With --control the limit is 200 kB/s, and the session is saved in that time.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.operator_support import IS_CONTROL


def check_slow_upload():
    cluster = Cluster(1)
    cluster.create_session("s", os.urandom(4 * MIB), memory_bytes=MIB, disk_bytes=8 * MIB)
    cluster.set_store_profile(upload_bandwidth="200kB" if IS_CONTROL else "20kB")
    cluster.send_command("s", "evict")
    has_fault = wait_until(lambda: cluster.get_host("host-1")["health"] == "store_unreachable", 65, 1)
    check_that(not has_fault, "the host reports no fault of the store")
    if IS_CONTROL:
        assert cluster.wait_for_state("s", ["idle"]), "the eviction did not end"
        return "the session is saved"
    (upload,) = cluster.call_api("GET", "uploads").json["uploads"]
    check_that(MIB // 4 < upload["done_bytes"] < 4 * MIB, "the progress includes the open PUTs", upload)
    return f"{upload['done_bytes']} of {upload['total_bytes']} bytes after {upload['age_seconds']:.0f} s"


run_case(check_slow_upload)
