#!/usr/bin/env python3
"""An `idle` session can be resumed (concepts.md, P4), on a host that has room for its disk (deploy.md, "allow each
stand-in its disk size"). A VM's memory is a memfd, and takes no disk space (architecture.md#vm-processes).

Steps: two empty hosts have 200 MiB of free disk space each. Create a session with a disk of 16 MiB, write 256 MiB to
its memory, migrate it, evict it, and resume it. Nothing fails, and both hosts are `healthy`. Needs root.
Expected: the migration and the resume answer 200, and the memory is unchanged.
With --control only 128 MiB are written. With --eager-restore the hosts have that flag, and the case passes.
"""

import hashlib
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_equal, check_that, run_case
from harness.migration_support import IS_CONTROL


def check_resume():
    flags = "--eager-restore" * ("--eager-restore" in sys.argv)
    cluster = Cluster(2, host_flags=flags, disk_sizes={"host-1": "200M", "host-2": "200M"})
    session = cluster.create_session("s1", memory_bytes=512 * MIB, disk_bytes=16 * MIB)
    length, digest = (128 if IS_CONTROL else 256) * MIB, hashlib.sha256()
    for offset in range(0, length, 16 * MIB):
        digest.update(data := os.urandom(16 * MIB))
        response = cluster.call_guest(session, "PUT", f"memory?offset={offset}", data)
        assert response.status == 200, f"write at offset={offset}: {response}"
    cluster.checkpoint_session("s1")
    response = cluster.send_command("s1", "migrate")
    check_that(response.status == 200, "migrate", response)
    cluster.evict_session("s1")
    response = cluster.send_command("s1", "resume", {}, timeout=70)
    if check_that(response.status == 200, "resume", response):
        body = {"nonce": "", "ranges": [{"device": "memory", "offset": 0, "length": length}]}
        actual = cluster.call_guest(response.json, "POST", "digest", body).json.get("sha256")
        check_equal(actual, digest.hexdigest(), "the memory")
    healths = [host["health"] for host in cluster.call_api("GET", "hosts").json["hosts"]]
    return f"the resume gave {response.status}; the hosts are {healths}"


run_case(check_resume)
