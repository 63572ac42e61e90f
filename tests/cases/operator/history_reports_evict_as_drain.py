#!/usr/bin/env python3
"""A session's history must show a client's `evict` as such, also during a drain.

Steps: write 8 MiB to a session, limit uploads to 2 MB/s, and drain its host. Send `evict` while the session is
`evicting`, and read its history once it is `idle`.
Expected: one row has the cause `evict`, and one the cause `drain`.
With --control the host is not drained, so no row has the cause `drain`.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, run_case
from harness.operator_support import IS_CONTROL


def check_eviction_causes():
    cluster = Cluster(1)
    cluster.create_session("s1", os.urandom(8 * MIB))
    cluster.set_store_profile(upload_bandwidth="2MB")
    if not IS_CONTROL:
        cluster.set_draining("host-1", True)
    state = cluster.get_session("s1")["state"]
    assert state == ("active" if IS_CONTROL else "evicting"), f"s1 is {state} before the evict"
    cluster.evict_session("s1")
    events = cluster.call_api("GET", "sessions/s1/history").json["events"]
    causes = sorted(event["cause"] for event in events if event["cause"] in ("drain", "evict"))
    check_equal(causes, ["evict"] if IS_CONTROL else ["drain", "evict"], "the causes of the eviction")
    return f"causes: {causes}"


run_case(check_eviction_causes)
