#!/usr/bin/env python3
"""An active session whose snapshot is `intact` can migrate (sandboxes.md#live-migration).

Steps: checkpoint 48 MiB, damage one pack in the store, and evict the session, which pins the pack on host-1. Resume it
on host-2 with `skip_peers`, and read its disk. host-2 finds the damage, and host-1 repairs it. Once the snapshot is
`intact` again, call `migrate` up to twice.
Expected: a call answers 200.
With --control a checkpoint precedes the migration.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness import MIB, Cluster, check_that, run_case, wait_until
from harness.data_support import describe_session, find_pack, invert_bytes
from harness.migration_support import IS_CONTROL, create_session_on_first_host


def check_migration():
    cluster, data = Cluster(2), os.urandom(48 * MIB)
    create_session_on_first_host(cluster, "s1", data, memory_bytes=MIB, disk_bytes=64 * MIB)
    cluster.checkpoint_session("s1")
    invert_bytes(*find_pack(cluster, "s1", data[20 * MIB : 20 * MIB + 64]))
    cluster.evict_session("s1")
    cluster.resume_session("s1", host="host-2", skip_peers=True)
    assert cluster.read_disk("s1", len(data)).body == data, "the damage was not repaired"
    assert wait_until(lambda: "integrity=intact" in describe_session(cluster, "s1"), 30), "the snapshot is not intact"
    if IS_CONTROL:
        cluster.checkpoint_session("s1")
    for _ in range(2):
        response = cluster.send_command("s1", "migrate", timeout=60)
        print(f"migrate: {response}")
        if response.status == 200:
            break
    check_that(response.status == 200, "the session migrates")
    return f"migrate gave {response.status} after {response.elapsed:.0f} s; {describe_session(cluster, 's1')}"


run_case(check_migration)
