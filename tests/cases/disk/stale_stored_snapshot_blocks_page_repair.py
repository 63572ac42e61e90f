#!/usr/bin/env python3
"""A lost page must be repaired from the saved snapshot if the VM's snapshot.json names an older one.

Steps: write to a session and checkpoint it twice. Kill the agent, put back the snapshot.json of the first checkpoint,
as if its disk had refused the second, and change the page in the VM's file. Start the agent, and read the page.
Expected: the read returns the second write (storage.md, Lost pages).
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import Cluster, check_that, run_case, wait_until
from harness.data_support import invert_bytes


def check_repair():
    cluster = Cluster(1)
    host = cluster.hosts["host-1"]
    cluster.create_session("s1", b"old")
    cluster.checkpoint_session("s1")
    assert wait_until(lambda: any(it.stat().st_size for it in host.data_directory.rglob("snapshot.json")), 10), (
        "no record"
    )
    record_path = next(host.data_directory.rglob("snapshot.json"))
    stale_record = record_path.read_bytes()
    cluster.write_disk(cluster.resume_session("s1"), b"new")
    cluster.checkpoint_session("s1")
    host.stop_process()
    record_path.write_bytes(stale_record)
    invert_bytes(next(host.data_directory.rglob("disk")), 0)
    host.start_process()
    assert host.wait_until_ready(), "host-1 is not ready after its restart"
    response = cluster.read_disk("s1", 3, timeout=20)
    check_that(response.body == b"new", "the last write is read", response)
    return str(response)


run_case(check_repair)
