#!/usr/bin/env python3
"""A template of up to half of `--cache-size` is copied whole, and its pages then survive a store outage
(storage.md#cache).

Steps: on one host with a cache of 200 MiB, checkpoint and evict five sessions of 32 MiB, which pins their packs. Build
a template of 80 MiB, the cluster's only one, and create a session from it. After 20 s stop the store, and read the
template's pages through that session.
Expected: every read returns its data.
With --control the five sessions are evicted without a checkpoint, so they fill the cache as much, but pin nothing.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, map_concurrently, run_case
from harness.data_support import build_random_template
from harness.migration_support import IS_CONTROL

TEMPLATE_BYTES, READ_BYTES = 80 * MIB, 8 * MIB


def check_template_pages():
    cluster = Cluster(1, host_flags="--cache-size 200MiB")
    host = cluster.hosts["host-1"]
    for session_id in ("s1", "s2", "s3", "s4", "s5"):
        cluster.create_session(session_id, os.urandom(32 * MIB), memory_bytes=MIB, disk_bytes=32 * MIB)
        if not IS_CONTROL:
            cluster.checkpoint_session(session_id)
        cluster.evict_session(session_id)
    data = build_random_template(cluster, "base", TEMPLATE_BYTES)
    print(f"pinned: {cluster.get_metrics(host)['sandplane_host_pinned_bytes'] / MIB:.0f} MiB")
    session = cluster.create_session("new", template="base")
    time.sleep(20)
    cluster.store.stop_process()

    def is_readable(offset):
        response = cluster.call_guest(session, "GET", f"disk?offset={offset}&length={READ_BYTES}", timeout=15)
        return response.body == data[offset : offset + READ_BYTES]

    results = map_concurrently(is_readable, range(0, TEMPLATE_BYTES, READ_BYTES))
    figure = f"{results.count(False)} of {len(results)} reads of the template blocked during the outage"
    check_that(all(result is True for result in results), "the template is readable", figure)
    return figure


run_case(check_template_pages)
