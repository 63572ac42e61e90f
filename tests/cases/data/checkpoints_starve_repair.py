#!/usr/bin/env python3
"""A damaged pack is repaired from another host's cache while its session is in use (storage.md#pins).

Steps: evict a session with 48 MiB and a `max_unsaved_age` of 8 s from host-1, which keeps its packs. Damage one in the
store, limit the store to 20 MB/s in each direction, and resume the session on host-2 without peer reads. A client
writes to its memory five times a second, and another reads the damaged page.
Expected: the read returns the page within READ_TIMEOUT.
With --control nobody writes.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case
from harness.data_support import IS_CONTROL, PAGE_BYTES, describe_session, find_pack, invert_bytes
from harness.migration_support import CounterWriter, create_session_on_first_host

DATA_BYTES, DAMAGE_OFFSET, READ_TIMEOUT = 48 * MIB, 40 * MIB, 60


def check_repair():
    cluster, data = Cluster(2), os.urandom(DATA_BYTES)
    fields = {"memory_bytes": MIB, "disk_bytes": DATA_BYTES, "max_unsaved_age_seconds": 8}
    create_session_on_first_host(cluster, "s1", data, **fields)
    cluster.evict_session("s1")
    page = data[DAMAGE_OFFSET : DAMAGE_OFFSET + PAGE_BYTES]
    invert_bytes(*find_pack(cluster, "s1", page[:256]))
    cluster.set_store_profile(upload_bandwidth="20MB", download_bandwidth="20MB")
    session = cluster.resume_session("s1", host="host-2")
    if not IS_CONTROL:
        CounterWriter(cluster, session)
    path = f"disk?offset={DAMAGE_OFFSET}&length={PAGE_BYTES}"
    response = cluster.call_guest(session, "GET", path, timeout=READ_TIMEOUT)
    snapshot_id = cluster.get_session("s1")["saved_snapshot"]["id"]
    figure = f"status {response.status} after {response.elapsed:.0f} s, {describe_session(cluster, 's1')} {snapshot_id}"
    check_that(response.body == page, "the read returns the page", figure)
    return figure


run_case(check_repair, host_options=["no_peer_reads"])
