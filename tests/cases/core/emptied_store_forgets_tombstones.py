#!/usr/bin/env python3
"""A store that is empty for a while must not become the cluster's store just because every saved session was deleted.

Steps: save a session, delete it, and wait for the removal of its record. Restart the store on an empty directory, as on
an unmounted volume. Create the deleted id again, and evict it if that succeeds. Restart the store on its own directory.
Expected: the create gives 503 or 410. A session that was reported `idle` can be read.
With --control another session is saved, and stays.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until

SIZES, MARKER_CHECK_SECONDS = {"memory_bytes": MIB, "disk_bytes": MIB}, 12


def restart_store(cluster, data_directory):
    cluster.store.stop_process()
    cluster.store.set_flag("--data-dir", data_directory)
    cluster.store.start_process()
    assert wait_until(lambda: cluster.call_store_admin("GET", "profile").status, 20), "the store did not start"


def check_emptied_store():
    cluster = Cluster(1, coordinator_flags="--deleted-retention 1s", host_flags="--cache-size 0")
    if "--control" in sys.argv:
        cluster.create_idle_session("other", b"data", **SIZES)
    cluster.create_idle_session("s1", b"first", **SIZES)
    assert cluster.call_api("DELETE", "sessions/s1").status == 204, "cannot delete s1"
    assert wait_until(lambda: cluster.call_api("GET", "sessions/s1").status == 404, 20), "the record of s1 stays"
    restart_store(cluster, cluster.directory / "empty-volume")
    time.sleep(MARKER_CHECK_SECONDS)
    response = cluster.call_api("POST", "sessions", {"id": "s1", **SIZES})
    if not check_that(response.status in (410, 503), "the deleted id is not created again", repr(response)[:90]):
        cluster.write_disk(response.json, b"second")
        cluster.evict_session("s1")
        restart_store(cluster, cluster.store.data_directory)
        response = cluster.read_disk("s1", 6, timeout=60)
        check_that(response.body == b"second", "the idle session can be read", response)


run_case(check_emptied_store)
